# After a restore, a retry was a second message

**Found by** a tester of the operator's tools.

**How it showed.** On a network that 0.1.0 founded, a node's files were restored from before the upgrade between a publish and its retry. History then had the message twice, once unverified.

**Cause.** `signs-since` was gone, so the node took that moment for its upgrade, and sealed the retry unsigned, which gives another id.

**Fix.** The data folder has a copy, and each restores the other.

**Test.** `a_retry_from_before_the_upgrade_is_the_same_message…`, which now takes each file away in turn.

**Cost.** One small file.

A tester of that fix found two more ways. A first start on a full disk could write neither file, so the next passed for the upgrade: it now leaves empty ones (`what_a_start_on_a_full_disk_leaves…`).
And after going back to 0.1.0 by copying a backup over the folder, the first upgrade's `signs-since` and `known-stores` stayed. The second made the next upgrade wait for a store that had joined meanwhile.
Neither can be told from the files of a node that was only restored, so the steps for going back now replace the folders.
