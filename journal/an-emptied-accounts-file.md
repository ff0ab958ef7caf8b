# An emptied `accounts.db` is written again

**Found by** a tester, a model.

**How it showed.** The file was emptied under an idle node, which had the last copy in memory. After a clean stop every key was gone.

**Cause.** The node asked only whether the file existed.

**Fix.** An empty file counts as a deleted one.

**Test.** `accounts_emptied_before_a_stop`, which failed before.

**Cost.** None. A file that is cut short, but not to nothing, is still not noticed: a second tester cut one to 4,096 bytes, and rooms got `503` after a restart.
