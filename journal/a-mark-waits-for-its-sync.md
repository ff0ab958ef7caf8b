# A read mark is synced before it is confirmed (N119)

**Found by** the testers *disks* and *record*, models. A power cut two seconds after `mark_read` took the mark back.

**Cause.** `rooms.db` synced only once its numbers had moved by 250 ms, and on a quiet node nothing came later.

**Fix.** A round that moves a mark syncs before it answers. All else is synced at the next tick, within half a second.

**Test.** The case `power_cut_takes_read_mark`, which drops unsynced writes.

**Cost.** One sync for each round of up to 256 calls that has a `mark_read`.
