# A link to accounts that are away is no missing file

**Found by** a tester of the fixes, a model. `accounts.db` was a symbolic link, and its volume was away for one start. A new file replaced the link, and every user got a new account.

**Cause.** The fix of torn backups writes the file by a rename, and took a link that leads nowhere for no file. 0.3.0 was safe by chance, since it could not create a file there.

**Fix.** Such a link is an error, so rooms get `503` until the volume is back.

**Test.** `a_link_whose_file_is_away_is_no_missing_file`, and the case `linked_accounts_are_replaced`.

**Cost.** None.

**Left open.** The same tester showed that zeros over the last lines of a large file pass for one torn commit (`damaged_tail_drops_keys`). Refusing them would stop rooms after a power cut, which can leave the same bytes. Telling the two apart needs a record of the synced length.
