# A message expires by its latest publish (N21, K1)

**Found by** the testers *record* and *suspects*, models. A send failed under a clock 40 days behind, and its retry was acknowledged. Each member's node deleted it at its next start.

**Cause.** The bound comes from the publishes that stores still hold, but the timeline compared it with the time of the first try.

**Fix.** A post goes once all its publishes are before the bound. `copies` has the latest time of those that came more than once.

**Test.** `a_message_lasts_as_long_as_its_latest_publish`, and the case `retried_room_message_expires_at_once`.

**Cost.** `rooms.db` has format 2, which 0.3.0 refuses. What 0.3.0 has deleted comes back only if the file is removed.

**Wrong guess:** that the column `published` would do. It keeps the earliest copy, which marks' digests need, and a failed try that one store holds is such a copy.
