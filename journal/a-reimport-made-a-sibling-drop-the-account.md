# An import of one's own export made a sibling drop the account (N64)

**Found by** a tester, a model. A sibling that was paused for 2 s took that import for a move, dropped the account, and served it anew without its marks.

**Cause.** The import began a new stay in the users' log, and ended the old one in the account's backup. The sibling heard of the end first.

**Fix.** An import ends no stay of its own node, which the new one outranks anyway. For an account that has left and come back, a sibling reads the users' log again before it gives the account up.

**Not enough.** That read alone, since the backup's entry can be stored before the log's record is.

**Test.** The case `reimport_on_sibling_drops_account`.
