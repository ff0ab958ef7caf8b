# Stores that were all stopped took 3 s to serve

Who first saw this was not recorded.

**How it showed.** One store that was stopped and started served within a second. All of them together took 3.1 s.

**Cause.** A store resumed at once only if it had the shared clock from a fellow that ran. With none, it sat out the 3 s that are meant for a disk which may have lost a proof's record.

**Fix.** Its own clock starts beyond all that its last life used, so the wait only spares running fellows a step. It now ends when every fellow has been heard, or after half a second.
Five real stores are ready 0.13 s after their start. The test is `stores_that_are_all_stopped_and_started_serve_within_a_second`.

**Cost.** If three fellows start with it, and one that runs is not heard within that time, the clock steps five minutes ahead. That holds writes up for a round trip.
