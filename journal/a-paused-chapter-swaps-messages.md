# A paused chapter swaps a sender's live messages

**Found by** the tester who repeated the check of the promises after the last fixes. In one record, three keepers of a chapter were paused for 15 s, just after a message was acknowledged.
One stream said `interrupted`, gave about 20 later messages of that sender, and gave the earlier one 16 s late. Nothing was lost.

**Cause.** A stream waits 5 s for a [predecessor](a-senders-order-across-chapters.md), since a liar can name one that does not exist. `Order::waits_on` also gives up when the predecessor's chapter is merely out of reach.

**Open.** It was found in the round's last minutes, and no fix was tried. A stream could wait on for as long as one of its parts is interrupted, which would delay the other parts' messages.

**Test.** `paused_chapter_swaps_messages` swapped 6 of 6 streams, and 3 of 3 on 0.3.0. If the keepers go on within the 5 s, it swapped 0 of 3.
