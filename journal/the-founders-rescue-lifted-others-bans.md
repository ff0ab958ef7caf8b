# The founder's rescue lifted other moderators' bans (N82)

**Found by** a tester, a model.

**How it showed.** The documented rescue, `remove OWNER --undo` by the founder's key, said `Done.` A spammer whom a moderator had banned could write again, and his spam was back.

**Cause.** An `undo` names none of its target's changes, so the grants that she had made were void, and with them all that was done under those.

**Fix.** See [the decision](an-undo-spares-its-targets-appointees.md). The answer also warns of the bans and channels that the `undo` does end.

**Tests.** `founders_rescue_lifts_others_bans`, `an_undo_of_an_owner_ends_her_appointees_roles…`.

**Cost.** An accomplice's changes now take an `undo` of their own.
