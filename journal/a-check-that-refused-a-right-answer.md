# The siblings' check refused a right answer

**Found by** CI, whose log was cut at the word `Traceback`. It showed again in 2 of 9 runs, both on a busy machine.

**Cause.** The check's spammer retries each purged message through the next sibling, and demanded `200`. A sibling that has yet to read the purge sends the retry beside its read, and answers `403`, as rooms.md says. The exception only surfaced at the end, when the thread was joined.

**Fix.** The spammer may get that one refusal. Its messages must still show nowhere, and any other writer that gets it still fails the check. `.ci/run` now prints the last lines of a part that has failed.

**Wrong guesses,** both from where the log ended. That a fresh token was refused just after a change of secret: 0 of 42 were, though they waited up to 1.5 s. That a revocation got `503` and its retry `404`: 0 of 96.

**The same in the community's check,** in 1 run of about 8. A troll on the last release had to get `200` in his timeout. That was sure while the last release was 0.4.0, which knew no timeouts. 0.5.0 refuses him as soon as it has heard. The check now takes that refusal, and still wants an accepted message folded. So a run in which he is refused no longer tries folding in a timeout. A reviewer saw that my first mend still demanded one such post at the end.

**A set-up beside it.** `replaced_admin_token_returns` gave its node 5 s to store a revocation after a start on an empty folder. It now waits until that is stored.
