# A change after `users.json` was deleted writes all users

**Found by** a tester, a model, following the manual.

**How it showed.** After a `user add` and a crash, the node did not start.

**Cause.** The change was appended to a new file, which then had no list of users.

**Fix.** A file that is missing or empty is written anew from memory before any change.

**Tests.** `users_file_lost_while_running`.

**Cost.** One `stat` for each change.

**A second tester, a model, broke the first fix.** A file that had only lost its last newline did the same (`users_file_cut_while_running`). Any that another program has left without one is written anew.
