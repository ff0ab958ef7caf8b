# Cursors skipped an acknowledged retry once its disks had been replaced

**Found by** a tester of the core.

**How it showed.** A publish failed on one keeper, a cursor was taken, and the publish was retried. After the other stores had got new disks, one at a time, that cursor never gave the message.

**Cause.** A retry arrives anew only at the keepers that it is sent to. A copy went by the arrival at whichever holder it was fetched from, so the first try's date spread from disk to disk.

**Fix.** A listing gives each message's latest arrival, and a copy is dated by the latest among its sources.

**Test.** `a_cursor_gets_an_acknowledged_retry_after_its_copies_have_been_replaced`, which skipped in 7 cases of 15.

**Cost.** A listed entry takes 8 bytes more, a fifth. A lying source can have all that it lists count as new, where it could before do so for what it was asked for.

## The first try's keeper

It never learnt of the retry, and counted as one of three holders. So the date went if a spare lost its copy, and later both other homes lost theirs together
(`a_cursor_gets_a_retry_after_the_spares_and_then_two_homes_at_once_have_lost_their_disks`). Digests cannot cover arrivals, which differ on every keeper.

**Fix.** A home asks its fellows what was published there: after a start, after 5 s without a beat, and when a spare names or a fellow lists a message that it has held for over 10 s longer.
If two show a later publish, it fetches the message, which arrives anew. A copy's date also follows the latest publish, whichever holder sends it.

**Test.** `a_cursor_gets_a_retry_however_it_went_past_the_first_trys_keeper`, for a pause, a power cut and a writer that cannot reach it.

**Cost.** One more question between keepers. A home that returns lists what its fellows took meanwhile, as far as it was sent before the home left. A reader that had the first try from that keeper may get it again.

**Rejected: one fellow's word,** by which a liar could have all history arrive anew. **Any later arrival:** copies are dated a little later each time, so keepers would chase each other. Only a publish counts.
