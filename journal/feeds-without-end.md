# A fellow could open feeds without limit

**Found by** the outside check of 4ed7657.

A keeper was a witness for any topic that a fellow named: 1.5 million feeds took 373 MiB. Channels had a limit, and feeds had none.

One fellow may now take 524,288. Once there are 1,310,720 in all, each may still take 16,384, so that a few cannot shut the others out. A root that is refused goes on with its other witnesses.
A feed that was closed and opened again no longer leaves its first query to be run.

**Test.** `a_fellow_cannot_open_feeds_without_end`.

**What is left.** One fellow can still hold about a third of that memory.
