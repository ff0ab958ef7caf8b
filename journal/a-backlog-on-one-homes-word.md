# One failed home made a reader repeat its backlog

**How it showed.** [One seed in some hundreds](tests-that-were-loosened.md) of `keepers_that_fail_in_the_middle_of_a_backlog…`. With 1,260 fresh seeds it was two, each with nearly all of 4,000 messages.

**Cause.** In both, one home had been slow for the reader's very first page, so its cursor had marks at two homes and two spares. Each later lap kept those four. Spares hold next to nothing, so when a home failed,
one keeper's word was all that could say what had been read, and [that is not enough](one-liar.md).

**Fix.** A new lap takes a sound home that has no mark, in place of a spare. `a_home_that_missed_a_readers_first_page…` repeated 2,000 messages without that, and none with it.

**The first version did so after a broken lap too.** A home that always claims to have just caught up then broke every lap, and no reader came to an end.

**What has no fix.** One home is out as a lap begins, and a second fails within it. The reader has then had those messages from one keeper, which may have hidden some. The third home can say only when it got them, and a cursor cannot list thousands. So they come again.
