# A role joins nobody to a room

**Found by** a tester, a model (`declined_member_is_pulled_back`).

**How it showed.** Bob was removed from a private room, was invited again and declined. When Ada made him an owner, his node joined for him.

**Cause.** A moderator counted as present whatever removals he had not come back from. A removal that a promotion beats needs no such exception, since it expels nobody.

**Fix.** The exception is gone. He holds the role once he accepts.

**Tests.** The script, which failed before, and `overruled::a_role_does_not_join_one_who_was_removed_and_is_only_invited_again`.

**Wrong guess.** That declining should drop the room from his list. One who had not answered yet would still have been pulled in.

## That fix put people out at an upgrade

**Found by** a tester of it, a model (`upgrade_puts_moderator_out`). One whom 0.3.0 had pulled in was out after the upgrade, though he was by then the room's only owner.

**Cause.** 0.3.0 writes no record of his return, so the log is the same whether he is back or has declined.

| option, on paper | verdict |
|---|---|
| Keep the old rule, and refuse the role to one who is only invited back. | Released calls would be refused, and one through 0.3.0 would still pull him in. |
| New grants say that they bring nobody back. | One on 0.3.0 who gets such a grant is pulled in all the same, and is out after his upgrade. |
| Convert at the start, by the saved records. | It misses an import, and a lost `rooms.db`. |
| **An account notes which rooms it had under 0.3.0.** | Chosen. |

**Fix.** The old rule holds in such a room until this release has read it. One who is in by that rule alone then names his removals in his backup and his presence, as a join would. That goes for the rooms which such an account gains from its backup at its first start too, which a first try had missed (`older_export_puts_moderator_out`).

**Tests.** The scripts, which failed before, and `one_whom_a_role_brought_back_before_an_upgrade…`.

**Cost.** An account's row and its export end with an annex, which 0.3.0 skips. Until his node is upgraded, upgraded ones list him as invited. An export or an `accounts.db` of 0.3.0 that is brought back later gets the old rule once more.
