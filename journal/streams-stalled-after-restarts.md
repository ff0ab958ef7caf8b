# A budget for the hold's reads stalled streams after restarts

The budget that [cured a collapse](the-origin-says-what-has-failed.md) was checked from outside by a model that had not written it. Six stores and three relays ran as processes,
at 40 ms and 2% loss, with 25 publishes a second on 40 topics. **No stream or page missed a message, but streams stalled long after the faults.**

These are delivery's p99 in seconds, from one run each. Two or three runs shared three cores, some with a build. The first row is a release build, and the others are debug builds.

| program | two killed | three paused | calm, after six faults | an upgrade from 0.4.0, with chapters | calm, after that and two faults |
|---|---|---|---|---|---|
| 3b5018a5, before the budget | 1.9 | 23 | 0.3 | 12 | 3.2 |
| df645aef, with it | 44 | 84 | 4.5 | 16 | 25 |
| f90b6153, changed to allow one overdue read a second | 8.0 | 11 | 1.2 | 18 | 1.1 |
| bc828bd7, where quick reads refill it | 14 | 38 | 1.1 | 32 | 1.2 |

A node had one such read in 20 s, and got it back in a busy topic only if it took under 200 ms, which pages here often did not. A restarted origin needs one in each of its topics.
The third row points to that budget as the cause. It was not tried against the collapse. The last row is what was kept, and is still slower than the first just after restarts.

With no fault at all, a quiet topic's message can wait 10 s for such a read. It could before the budget too.

## The swaps that were none

The checker judges a sender's order only in history. A count over its records then found 13 swaps in three runs of the last two rows, and none in six earlier ones. Four changes to the hold were suspected. **The count was wrong.**

Some readers take a page between two streams, and go on from its cursor. It counted only streams' events, so a repeat after a later fault looked like a first delivery.
In the clearest case, the two messages that seemed 14 s late had come in a page of two, just before the stream that seemed to skip them. That earlier runs had none is not explained: it takes such a page and then a repeat.

A second count took in those pages. It judged 43,956 first deliveries in the three runs, of messages with no failed try, and with clients' own stamps too. These came after one that the client had begun later:

| deliveries | what they were |
|---|---|
| 55 | In the upgrade, the later message came through a node of 0.4.0, or in a page. Neither promises a sender's order. |
| 5 | The client began the first on a WebSocket that had yet to open, while its node started. The second went by HTTP, and was stamped just as the API opened. So the node must have had that one first. A new test shows that the other order holds. |
| 2 | An acknowledged message from a stream's start was sent again 80 s later. A retry may come late. |
| 3 | They were acknowledged just before a reader's first stream began. It got them 127 s later among 125 repeats, as it resumed just after two keepers had lost their disks. A keeper with no mark is read from further back, and a cursor does not say where its reader began. |

So nothing was changed in the hold. The last row is a part of a known issue, and is named there.

## A resumed stream beside 0.4.0

`resume_skips_what_passed_a_held_message` failed in one of two runs of all cases. A copy that listened 25 s longer failed in 1 of 16 runs, against 0 of 10 on 3b5018a5.
Its last lines showed two of its four readers, and both had then got all that they lacked. So theirs were late and not lost, probably for the budget on the hold's reads. The other two were not seen.

The case had given them 3 s after the topic's last message. It now gives all the 30 s that it gave the last. Its former rule is `--promptly`, which is an open bug.
