# The caller pays for a call's reads

**Found by** the testers `guards` and `chat`, both models (N55, N56, N57).

**How it showed.** Refused joins used up the node's allowance. A join was refused for another user's quota. A user past her quota spent an idle member's.

**Cause.** Every read of a room was charged to its members on the node, and there were none before a join.

**Fix.** A ticket names the caller whose request began its read. A read that its payer cannot afford fails only that payer's requests, and a room with no member makes no read unasked.

**Tests.** `a_calls_reads_are_paid_by_its_caller_alone`, and the three scripts.

**Cost.** A user past the quota for reading can no longer moderate or send at another's expense.
