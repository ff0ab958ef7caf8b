# One keeper could hold a live message back for 20 minutes

**Found by** a review of the tests: `one_keeper_cannot_withhold_a_message` had been deleted when a stream got [one feed](one-feed.md).

**Cause.** Everything came through the root, and silence looks like an idle topic. Only a stream's rare check of history showed the difference.

**Fix.** Word must come another way, so a second home sends [tips](../docs/internals/streams.md#tips). They hold prints alone, and at most one leaves in 4 s.

**Rejected: a second feed.** It doubles the deliveries of busy topics, which are most of them. **Rejected: a link to the second home.** It doubles the shortcuts, and gives that home a whole crowd.

**Wrong guess: that a check is harmless.** When a root died, the tip came before the new source did. Its check then waited for the dead keeper, and held the message for a second more, in 48 of 60 seeds.
A new source now ends a check and reads again, and so does the message that it was for.

**Tests.** That one, `one_keeper_cannot_withhold_from_a_far_subscriber_or_a_crowd_though_the_next_home_has_restarted`, and `false_tips_without_end_cost_two_reads_a_minute`.

**Cost.** Simulated, `harborline-calm.toml` on 1,000 nodes for 30 s, one run each: the median relay sends 6.3 frames a second, not 4.9, and the median store 90, not 70. Bytes rose by 1%, and the delivery p99 from 331 to 336 ms.
Each subscription takes some hundreds of bytes more, on its node and on one or two others. A second entry learns what a node follows.

## While the second home was dead

**Found by** reading the code, as were the next two. An idle link sends nothing, so a subscriber did not see its tips stop. A home that was too full to copy gave none either.

**Fix.** A subscriber overhears the spares too, since whatever one home misses is on a spare. **Rejected: word that the home has died.** That takes 5 to 8 s, and does nothing for a full one.
A keeper tells such listeners only of what it stores itself, or two spares that follow a topic would pass one tip round for ever.

A tip names 32 messages at most, so a root could hide one in a burst. A check now follows the last full tip. And a far subscriber whose only other entry may be the root now asks its source too.

**Tests.** `one_keeper_cannot_withhold_a_message_while_the_home_that_gives_tips_is_dead`, `one_keeper_cannot_withhold_from_anybody_in_a_crowd_with_or_without_the_home_that_gives_tips` and `a_message_that_the_root_hides_in_a_burst_comes_within_a_minute`. None is known to set up the last case.

**Cost.** Two more small frames for each subscription, and some hundreds of bytes on each spare, which sends tips only for what a home missed. One read after each burst. `Overhear` is a byte longer.
Under overload the spares take many writes, and a saturated network then served 5,735 requests where its test asks for 5,760. So a strained node now tips only every 40 s, and it serves 6,029.

## While the entry was dead

**Found by** reading the code. A far subscriber has its tips from one entry, and nothing showed that entry's death. So a root could still hold a message back for 20 minutes.

**Fix.** That link gets a beat after 40 s of silence. When it ends, the next entry has the keepers name their last eight messages of the last 90 s (`one_keeper_cannot_withhold_for_over_a_minute_while_the_entry_that_passes_tips_on_is_dead`).

**Tried first: a read for each stream whose entry has gone.** That broke `a_tree_is_mended_at_the_break…`, by which only a stream that has missed something reads.

**Cost.** A frame in 40 s on each such link that is otherwise idle. `Overhear` is a byte longer, and a lost entry costs some frames more for each topic. A stream that has forgotten one of those eight reads once.

**What is left.** That minute (`one_keeper_cannot_withhold_a_message_while_the_entry_that_passes_tips_on_is_dead`, which allows 9 s). A second entry would double the tips, and may die with the first. Beats every few seconds would be most of what a quiet node sends.

## A throttled listener waited too long

The new frames shifted `a_listener_to_a_busy_topic_is_told_within_500_messages_of_its_last`, which failed in 4 of 120 other seeds without them too. A throttled stream paused up to 1.5 s between tries, and two such pauses were 500 messages.
A lone one now pauses about 0.4 s.
