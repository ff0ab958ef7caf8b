# Newcomers beside a feed that is behind

**Found by** model testers: `lagging_feed_refuses_a_newcomer`, `newcomers_stall_a_busy_stream` and `slewed_clock_refuses_newcomers`. All came of [making newcomers wait](every-newcomer-reads.md).

## A feed that is behind

**How it showed.** Beside a shared stream that was 20 s behind, a new subscriber got `503` after 8 s, though she was owed none of that backlog.

**Built in 01dfe31d, and taken back.** After 2 s her session reads the latest page, and she resumes from its cursor. A resumed stream joins the shared one once they are level, so nothing new was needed for that. Whichever answers first wins.
She does so only beside a feed that has listeners and is not interrupted, so a slow start adds no read.

**Rejected on paper.** Filtering the shared stream for her by its cursors, since a message that is given out of turn has a cursor from before it, and would be lost.

**Why it lost.** A model tester's newcomer got 84 messages from before she had subscribed, with no fault (`hurried_newcomer_gets_old_messages`). A page's cursor looks back for late messages, and a resume has no outset to filter them by. A refusal is better than a wrong answer. It needs [the outset in cursors](a-cursor-knows-where-its-stream-began.md) first.
It also missed a feed that holds a burst for its order, since that says `interrupted` (`held_feed_refuses_a_newcomer`). Both refusals are open.

## A feed that has paused

With that design alone, `newcomers_stall_a_busy_stream` still refused 16 of 125 in one run, and its listener was 6 s behind. By reading, a pause of a second has a newcomer start a read, which then holds the feed until it has outrun the topic.

**Fix.** Such a read is given up when the feed brings its next message, and she waits for the feed again. **Test.** `a_feed_that_has_only_paused…`. The real nodes' stall was not traced, so the case stays `sometimes`.

## A feed that only seems so

**How it showed.** Once a node's clock had gained 9 s on the keepers', as by slewing, it refused every newcomer to a busy topic, for good.

**Cause.** The follower's idea of the keepers' clock ran at its own rate, and was only ever raised.

**Fix.** A follower whose feed seems behind asks the keepers for the time, at most once in 8 s, by a read that holds nothing up. That gives a bound from above.

**Tests.** `a_feed_that_only_seems_behind_by_its_nodes_clock…`, and the case.

A second trigger, stores that boot with stale clocks after 320 s without power, passed its one run. Its script is not kept, since it takes seven minutes.
