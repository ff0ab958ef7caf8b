# A retry for those who joined late

**Problem.** A node's users share one stream of a topic. If it had shown a publish that failed, it dropped the successful retry as a repeat, and [whoever had joined in between never got it](resuming-in-crowds.md#the-skipped-retry-tested).

What is a repeat differs for each listener. All options but the last were weighed on paper.

| option | why not |
|---|---|
| the gateway remembers what each listener has had | A second memory of every message, with a bound of its own. |
| the core says when it first gave the message | Its clock is not the gateway's, and a listener can join between two messages of one turn. |
| a late joiner gets its own stream whenever the shared one is interrupted | It would start from a cursor that has passed the message. |
| **the core passes the retry on, and says how many messages back it last gave it** | The gateway needs one count for each listener. |

Each remembered message now has a number, which makes an old one 12 bytes and not 8. A retry takes a new number, so that a second one reaches nobody twice.

**Wrong guess: that this was all.** Retries follow partitions, so the stream is often reading history when one comes, and three more places dropped it there:

- A new source's reports listed the retry, and the stream took its print for known. An arrival over 5 s after the last is now news, to a subscriber and to a root alike.
- A sweep left out what its stream had given, and the cursor's own key. It now asks the stream whether that arrival is a retry.
- The first version passed a retry on twice, once live and once from the next check. The stream now notes when it last went by.

**Tests.** `one_who_joins_a_shared_stream…` and `one_who_resumes_into_a_shared_stream…`, which were expected to fail, and `a_shared_stream_passes_a_retry_on_once…` on the real core. None sets up a topic with chapters, whose legs take the same way.

## A prompt retry

A keeper gives a retry no new arrival within 5 s of the first try. One who subscribes between two such tries was taken to have come after the message, on a stream of its own too.

| option | verdict |
|---|---|
| the arrival says that it is a retry | On paper. Old logs use all eight values of its last three bits, and a second retry would need one more. |
| the origin holds the retry for 5 s | On paper. The sender's later messages would overtake it. |
| **the origin publishes it once more, 6 s after its acknowledgement** | Chosen. That is a late retry, which every stream already handles. |

It costs one more request after a failed try that may be kept. A strained node sends none, and any node at most 32 a second.
The miss remains if the origin restarts in those seconds, has over 4 MiB of such messages waiting, or fails three times more.
`a_stream_that_begins_after_a_failed_publish_gets_its_prompt_retry` fails without it (K6).

That gave the message to streams which began after the acknowledgement, and [the second option](a-retry-waits-to-arrive-anew.md) has replaced it.
