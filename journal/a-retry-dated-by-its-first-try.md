# Cursors skipped an acknowledged retry once its disks had been replaced

**Found by** a tester of the core.

**How it showed.** A publish failed on one keeper, a cursor was taken, and the publish was retried. After the other stores had got new disks, one at a time, that cursor never gave the message.

**Cause.** A retry arrives anew only at the keepers that it is sent to. A copy went by the arrival at whichever holder it was fetched from, so the first try's date spread from disk to disk.

**Fix.** A listing gives each message's latest arrival, and a copy is dated by the latest among its sources. Expiry goes by the record's own age, as before.

**Test.** `a_cursor_gets_an_acknowledged_retry_after_its_copies_have_been_replaced`, which skipped in 7 cases of 15.

**Cost.** A listed entry takes 8 bytes more, a fifth. A lying source can have all that it lists count as new, where it could before do so for what it was asked for.

**What is left.** The first try's keeper never learns of the retry, and counts as one of three holders. So the date goes if a spare loses its copy, and later both other homes lose theirs together
(`it_gets_one_after_the_spares_and_then_two_homes_at_once_have_lost_their_disks`). Digests would have to cover arrivals, which differ on every keeper.
