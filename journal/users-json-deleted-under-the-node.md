# A deleted `users.json` is written again

**Found by** a tester, a model.

**How it showed.** The file was deleted under a running node. Nothing warned, and after a clean restart every token got `401`.

**Cause.** The node looked for the file only before a change.

**Fix.** It looks every 5 s and as it stops, and writes its users again if the file is gone. A file that something else has put there stays, for the next start to judge.

**Test.** `users_file_lost_before_a_stop`, which failed before.

**What a tester of this fix found.** An emptied file stopped the next start, and a deleted link was not missed (`users_file_emptied_before_a_stop`). An empty file now counts as gone, and one that is cut so that it does not read is replaced at a stop. A link is made again, as is one to `accounts.db`.

**Cost.** None.
