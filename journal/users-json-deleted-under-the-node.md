# A deleted `users.json` is written again

**Found by** a tester, a model.

**How it showed.** The file was deleted under a running node. Nothing warned, and after a clean restart every token got `401`.

**Cause.** The node looked for the file only before a change.

**Fix.** It looks every 5 s and as it stops, and writes its users again if the file is gone. A file that something else has put there stays, for the next start to judge.

**Test.** `users_file_lost_before_a_stop`, which failed before.

**Cost.** None.
