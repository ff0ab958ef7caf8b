# A retry through a sibling undid a purge

**Found by** a model tester, on 0.5.0.

**How it showed.** A moderator purged a message whose answer was lost. Its sibling died, and the retry through the other was a new message.

**Cause.** A post's id covers the purges that it follows. The sibling guessed the first try's id with the present ones, and only a node's own posts were looked up.

**Fix.** A node looks its tries up by their send, whichever node made them, and answers with a void one. With siblings, an author whom anybody has purged reads first, also at no failover. See [one send is one message](one-send-is-one-message.md), with the case that stays.

**Tests.** `retry_through_a_sibling_undoes_purge`, `a_purged_message_stays_void_through_a_sibling…` and `a_retry_elsewhere_brings_back_nothing…`.
