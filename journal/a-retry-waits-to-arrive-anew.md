# A retry waits until it can arrive anew

**Found by** a tester of the fixes, a model (`acknowledged_retry_comes_again`). [The fix of K6](a-retry-for-late-joiners.md#a-prompt-retry) had caused it.

**How it showed.** A stream that began 2 s after a retry was acknowledged gave that message, after a later one of the same sender.

**Cause.** The origin published a prompt retry once more, 6 s after its acknowledgement. No keeper or stream can tell that from a user's retry.

**Wrong guess: that the clients' own order of retries would do.** A tester, a model, had new publishes pass a second retry that was still held. A connection's later publishes to that topic now wait as long (`…does_not_pass_its_retry`).

**Rejected on paper: marking a retry's arrivals.** Each of its three would be news by itself, and a witness reports 10 s late, so later joiners would get it all the same.

**Fix.** The second publish is gone. A retry of a try that may have arrived leaves 5.5 s after that failed (`client/retries.rs`), so nothing happens after an acknowledgement.
That also ends the misses under strain, past 4 MiB and after further failures. A try whose link broke now counts as one that may have arrived.
For 5.5 s after a start, so does every message that was stamped before it.

A retry that has waited has 2.5 s left, which on a slow line is never enough. After two in a row have run out of time, the next waits and is refused, and the one after it has all 8 s.
The first version refused after one, and a test of wild clocks met that refusal after its fault was over.
It also held a try that went to another chapter, where it is new anyway, and so refused one in `records_with_equal_sums…`.

**Tests.** In `streams/retries.rs`: `…after_an_acknowledged_retry_does_not_give_it` and `…though_the_origin_restarts` fail without it. `one_of_four_prompt_retries_has_all_its_time`.

**Cost.** After an outage, a sender's first acknowledgement can be 5.5 s later.

**What is left,** by reading. Repair may give a failed try new arrivals at all three keepers. A stream that begins after those misses a retry that follows within 5 s. Twenty timings in `…whenever_repair_has_copied_the_first_try` did not show that.
So it does if the origin restarts, and the message's stamp was still ahead of the clock at that start.
