# A join that is under way counts towards the limit of rooms

Found by the testers `chat` and `guards`, which are models (N34). Parallel calls took an account past 1,000 rooms, and no node then imported it.

**Cause.** The limit was checked as a call began, and the room counted as it ended.

**Fix.** Rooms in which the account has a job count too. Joins through two nodes can still cross, and accounts past the limit exist, so an import takes up to 2,000.

**Test.** `rooms_that_are_made_side_by_side_…`, in `rooms/tests/rooms/copies.rs`.

**Cost.** A join looks through the node's rooms once.
