# After a restart, the waits for retries added up

**Found by** a model tester (`restart_delays_live_messages`): a new message was 14 s late, and 20 s with a second wave of retries.

**Cause.** A retry got its envelope as it came, and was then held for 5.5 s. Readers counted its predecessors' 8 s from when it reached them.

**Fix.** [The line](one-line-for-each-sender.md) holds the retry, and makes the envelope as it leaves. That gave 9.9 s. Each of two messages that named none then had a proof of its own, by reading, though they settled milliseconds apart. One proof now serves all that have settled, and begins 250 ms later for that, which gave 9.0 s.

**Left.** That is a publish's 8 s and one proof. In a restart's first 30 s no retry names another, since a message of the last run may lie between them.
