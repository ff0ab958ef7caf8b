# A message that the root missed was overtaken

**Problem.** With 2% loss, [about 3 in 100,000](a-senders-order-across-chapters.md) of a sender's messages were swapped in a stream. The root missed one, which a spare took. The sender's next then reached the root before the spare's copy did.

Only the origin knows this in time. All options but the last were weighed on paper.

| option | why not |
|---|---|
| a spare acknowledges only once the root has the message | It slows the very publishes that set the p99. |
| the origin sends the earlier message again with the next | It is paid for twice, and two may not fit one bundle. |
| every message names its sender's last | 41 bytes on each, in the log too. |
| the subscriber waits, as it does across chapters | It would give a message out of its reports' order, which moves no mark, and so ends the sharing of its stream. |
| **the origin names a message that lacked a home, and the root waits for it** | A root may take its witnesses' reports in any order, so subscribers need nothing new. |

The name is not signed, so a root that has waited in vain heeds none for 10 minutes. **The first wait was 3 s.** Subscribers then had the message by a tip, left the root for withholding it, and met a new root that waited again. It is 2 s.

**Tests.** `a_message_does_not_overtake_its_senders_last…` and `stragglers_that_do_not_exist…`. The first passed without the fix three times: the writer passed the deaf home over, then a tip brought the message, and then the stream's first routine read did.
`streams_keep_the_order_of_a_sender…` no longer excuses swaps within one part. The rate was not measured again over millions of deliveries, nor while nodes fail.

**What is left.** A straggler that is over 2 s late is overtaken (`a_message_does_not_overtake_a_straggler…`, expected to fail), and so are those of the next 10 minutes. A longer wait needs a signed name, or any member could hold a topic up.
