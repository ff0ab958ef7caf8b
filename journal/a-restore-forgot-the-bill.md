# A restore forgot the bill

**Found by** a model tester. The month went from 10.2 MB to 0.1 MB.

**Cause.** The bill is in the data folder, which `backup` leaves out.

**Fix.** `backup` puts it beside the config, with the latest figures if the node answers. A start takes each day from whichever file has more of it.

**Test.** `restore_forgets_the_bill`.

**Left.** The bytes between the backup and the restore are only in the old data folder, and the manual says to take that file.
