# IRC missed a deletion in a closed channel

**Found by** a tester, a model. A moderator closed a channel, deleted spam and opened it again. The client's window kept the text.

**Cause.** Deletions were told only in channels that the client was in.

**Fix.** They are also told in the last 32 that have closed under it. A client without `REDACT` hears from the service, since it may drop a notice to a channel that it has left.

**Cost.** None.

**Tests.** `irc_misses_deletion_in_closed_channel`.
