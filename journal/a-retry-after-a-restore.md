# After a restore, a retry was a second message

**Found by** a tester of the operator's tools.

**How it showed.** On a network that 0.1.0 founded, a node's files were restored from before the upgrade between a publish and its retry. History then had the message twice, once unverified.

**Cause.** `signs-since` was gone, so the node took that moment for its upgrade, and sealed the retry unsigned, which gives another id.

**Fix.** The data folder has a copy, and each restores the other.

**Test.** `a_retry_from_before_the_upgrade_is_the_same_message…`, which now takes each file away in turn.

**Cost.** One small file.
