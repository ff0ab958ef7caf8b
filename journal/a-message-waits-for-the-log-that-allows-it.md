# A message that looks folded waits for a read of the log

**The problem.** A room's messages and its log are two topics. A message can so overtake the approval, the end of a timeout, the promotion or the new channel that its sender had seen. A tester, a model, found that such a mention never notified. Reading the other consumers of new messages showed the same mistake in two more:

- IRC gave the notice "Messages that break the rules are folded" in place of the line, or nothing within a run of folded ones, and never looked again.
- `updates` gave the message once, as `folded` and with no `mentions_me`. A page loads itself again when `rules_version` changes. A bot does not.

`irc_folds_message_before_its_rule` shows the first on real nodes: 1 of 16 clients in the one run before the change, and none of 144 in nine runs after it.

| option | verdict |
|---|---|
| IRC remembers folded messages, and asks for them again when the rules change | Not built. It mends one consumer, and the line may by then be too old to show live |
| `updates` stops before such a message until the log has been read | Not built. It needs a new reason to wake every waiting call, and holds up all of an account's rooms |
| a post names the last record that its sender had seen | Not built. It is exact, but changes the post, and a modified node could name a record that never comes |
| **the room gives no message a position until the log has been read** | Chosen. A room that has moved is already held back so, and every consumer goes by positions |

The hold is in `crates/rooms/src/driver/overtaking.rs`. It begins when another node's message would be folded, names a channel in a room that has none, or has a member's `@room`. It ends with a read of the log that began after that, with its failure, or after 2 s.

**Cost.** One round trip for that message and those beside it. After a read that brought nothing, no hold begins for 5 s. So a wave of folded spam costs a node one read in 5 s, which `a_wave_of_folded_messages_costs_few_reads_and_holds_up_little` checks. Other messages cost one more judgement each.

**What it leaves.** A message is still judged by the lagging log in those 5 s, if its change was stored after the hold's read began, if the read takes over 2 s, or if only slow mode folds it, which takes the timeline to judge. Notifications have their own check for those.

**Test.** `a_message_that_overtakes_the_change_which_allows_it_is_never_given_as_folded`. Its first form stalled all but a node's newest stream, on the wrong guess that this is the room's messages. It now stalls just the streams that would bring the change.
