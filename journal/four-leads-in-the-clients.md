# Four wrong answers in the clients

**Found by** a tester of the clients, by reading. Each was then shown by its test, against a scripted node. None was run on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A publish that may have been stored failed with "(this try was not sent)", in both clients. | It got the last refusal of its queue, which could be a later try's or another message's. | Those words are taken off if any try may have been stored. | `a_message_that_may_be_stored_is_not_called_unsent_because_its_last_try_was`, and `web/test/outbox.test.ts` |
| After a jump of the node's clock, the Rust client put a throttled message after a later one that was stored. | A jump renewed every stamp that was not in use. | A message that a later one has passed keeps its stamp, until the node refuses that. | `a_jump_of_the_clock_puts_no_message…` |
| The TypeScript client said that a stream flowed again while it was held up. | It took any cursor that came alone for a new subscription. A blocked message leaves one too. | Only the first of a subscription counts. | `web/test/notices.test.ts` |
| The chat page lost its line about expired messages. | The line follows a message, which was let go in a long channel and could not be loaded again. | The line then moves to the start of history. | the same |

**Cost.** None.
