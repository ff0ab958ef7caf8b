# One keeper could hold a live message back for 20 minutes

**Found by** a review of the tests: `one_keeper_cannot_withhold_a_message` had been deleted when a stream got [one feed](one-feed.md).

**Cause.** Everything came through the root, and silence looks like an idle topic. Only a stream's rare check of history showed the difference.

**Fix.** Word must come another way, so a second home sends [tips](../docs/streams.md#tips). They hold prints alone, and at most one leaves in 4 s.

**Rejected: a second feed.** It doubles the deliveries of busy topics, which are most of them. **Rejected: a link to the second home.** It doubles the shortcuts, and gives that home a whole crowd.

**Wrong guess: that a check is harmless.** When a root died, the tip came before the new source did. Its check then waited for the dead keeper, and held the message for a second more, in 48 of 60 seeds.
A new source now ends a check and reads again, and so does the message that it was for.

**Tests.** That one, `nor_from_a_far_subscriber_or_a_crowd…`, and `false_tips_without_end_cost_two_reads_a_minute`.

**Cost.** Simulated, `harborline-calm.toml` on 1,000 nodes for 30 s, one run each: the median relay sends 6.3 frames a second, not 4.9, and the median store 90, not 70. Bytes rose by 1%, and the delivery p99 from 331 to 336 ms.
Each subscription takes some hundreds of bytes more, on its node and on one or two others. A second entry learns what a node follows.

**What is left.** A root that also leaves a message out of its reports, and hides its witnesses', can hide one of over 32 in a burst until the next message or check. So can any root while the second home is dead unnoticed, or too full to copy, or from a far subscriber in a crowd whose only other entry is that root.

## A throttled listener waited too long

The new frames shifted `a_listener_to_a_busy_topic_is_told_within_500_messages_of_its_last`, which failed in 4 of 120 other seeds without them too. A throttled stream paused up to 1.5 s between tries, and two such pauses were 500 messages.
A lone one now pauses about 0.4 s.
