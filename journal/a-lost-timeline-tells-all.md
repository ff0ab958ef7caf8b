# After a lost `rooms.db`, repeats say `rebuilt` and deletions are told

**Found by** a tester, a model (`repeats_outlast_rebuilt`, `rebuilt_updates_miss_deletion`).

**How it showed.** 459 of 700 messages came again without `rebuilt`. With a clock an hour slow, a deletion was never told.

**Cause.** The last minute of history gets ordinary numbers. Hidden history got a number only if it was dated before the start.

**Fix.** Any answer with an inherited room's history says `rebuilt`, and all its hidden history gets numbers.

**Tests.** The scripts.

**Cost.** A client that starts while the room is being read can hear `rebuilt` in vain.

**What a tester of this fix found.** An old copy of the file repeated too (`repeats_outlast_rebuilt_after_restore`). So in place of that rule, the answers that follow a `rebuilt` one say so too, up to the timeline's end at that time. A restart forgets that.
