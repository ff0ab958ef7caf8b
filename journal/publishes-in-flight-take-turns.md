# A client's publishes take turns at its node

**Found by** the tester of the clients, a model (`pipelined_publishes_swap_live`).

**How it showed.** At 2% loss, live readers got up to 10 of 1,500 messages swapped, from a client that did not wait between them. None had failed.

**Cause.** Frames on a link arrive in any order, so a request whose packet was lost reaches the root after the next. A stream gives messages as they arrive there.

| option, on paper | why not |
|---|---|
| each message names the one in flight before it, and streams wait | That one may fail, and nothing tells a stream so. Each refusal would hold a whole topic up. |
| the root holds a request until the one before it has come | The origin then turns to a spare, which cannot know whether to wait. |
| links keep their order | A hedge takes another way, and every loss would delay all topics. |
| **one bundle in flight for each connection and topic** | Chosen. The client becomes a sender that waits, whose order streams already keep. |

**Fix.** The node holds a *first try* back while the same connection has others under way in that topic, and then sends all that have waited as one bundle (`mesh/src/turns.rs`).
The clients mark their publishes so. Those that have waited 4 s are refused, and the client retries them in order.

**Tests.** `publishes_that_wait_their_turn_keep_their_order_under_loss` and `publishes_behind_one_that_is_stuck…`.

**Cost,** by count. Such a publish takes up to one round trip more.

**What failed: strictly one bundle at a time.** A tester, a model, sent 300 messages a second at 200 ms, and 4,930 of 9,000 were refused once (`fresh_publish_passes_retries`). That is worse than a swap.
All that have waited now leave together, so past 32 messages or 32 KiB in a round trip the bug is still open (`they_do_so_though_more_wait…`, expected to fail).
The same tester found that a publish without the mark passed those that waited. It now joins them (`a_plain_publish_passes_none…`).

**What is left,** by reading. A bundle that meets a change of group or chapter is split, and its parts can swap. So can retries that are in flight together.
