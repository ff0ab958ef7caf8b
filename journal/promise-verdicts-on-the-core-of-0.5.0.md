# Verdicts on the core of 0.5.0

Four redesigns had landed on one day: the reader's hold, quiet topics, links that outlast silence, and closed chapters with marked retries.
The checker is a model that wrote none of them. **It found one way to lose messages from a stream, two swaps and a repeat. One swap is open.**

## Method

Each run had 6 to 20 stores and three relays as processes, at 40 ms and 2% loss, for 130 to 190 s. Three or four threads drew faults at once: kills, pauses, cuts in one or both
directions, and empty disks, of which at most two were stores'. They lasted up to 20 s, or 80 s in some runs, with 16 s of calm between rounds. Readers then had 40 to 100 s to drain.
Up to six runs shared four cores, so the times are only upper bounds.

Writers waited and retried with keys, or sent bursts. Readers stayed, roamed, resumed every 0.4 to 2.5 s, or followed pages. Four followed 120 to 600 quiet topics, whose first messages came all through the faults.
The judge shared no code with the nodes or `tools/check`, and is not kept. It caught each of ten spoiled records.

| runs | programs | acknowledged | deliveries owed | never given |
|---|---|---|---|---|
| 13 under load, 9 of them with chapters of 30 to 100 KB | five builds of that day, up to e4692268 | 60,267 | 428,981 | 0 |
| 4 with quiet topics alone | the same | 1,514 | 6,248 | 0 |
| 4 with every other node on 0.4.0 | before bec9895e | 20,365 | 145,060 | **289**, in the three with chapters |
| 2 of those seeds again | with its mend, in a debug build | 9,163 | 65,269 | 0 |

No counter counts bells. But at the end of two quiet runs, the nodes had counted 0 and 4 deliveries by feeds, for 1,020 and 408 that were given. A restart resets that count.

## Verdicts

| promise | verdict |
|---|---|
| Three stores acknowledge, pages have no hole, page cursors miss nothing, and history keeps a sender's order. | Held. |
| A stream misses nothing. | **Broken during an upgrade**, and mended by bec9895e. Events that passed a held message shared one cursor, and the gateway resumed after the last of them. `resume_skips_what_passed…` needs no fault: 20 of 20 resumes missed messages before the mend. |
| A stream keeps a sender's order. | **Broken after the sender's node lost its data**, and mended by e4692268: 14 of 80 streams, and then none. **Broken once more, and open:** see below. |
| One stream repeats nothing. | **Broken once**, with chapters. Five failed publishes came just as a backlog ended, and again 1.7 s later. The likely cause is a repeat's distance, miscounted across the hold. No script shows it. |
| A reader that resumes often gets few repeats. | 1 to 11% of its events, and up to 22% beside 0.4.0. |
| Such a reader gets on. | It starved for up to 116 s, since each resume paused for longer than it stayed. With 72979f13 and 93b2e28b the worst in two runs was 29 s, as for other readers. Debug builds on full cores still starved it, for up to 117 s. |
| A stream says when it is held up. | Held, but for the lost messages. The longest silence was 11 s, and 15 s beside 0.4.0. |
| Ledgers agree within 10 s, and never roll back. | Held. Signatures were not checked. |
| No honest node is throttled. | No request was. But after a lost disk, `peers` showed neighbours as `throttled` until they met: `restored_account_shows…`. |
| A node on 0.4.0 is no worse off. | Streams with 0.4.0 at either end swap plain bursts, as they always did. In calm, an old reader got 22 of 446 late from a new writer, and 36 to 51 from an old one. First tries never swapped. |

## The open swap

It showed in both runs of one schedule of faults, between two upgraded nodes, in a network that was half 0.4.0 and had chapters of 30 KB. It was not traced then, and [has a likely cause](the-origin-says-what-has-failed.md#a-swap-during-an-upgrade).
The reader's node heard no one for 6 s, and was then paused for 9 s. Meanwhile a store lost its disk and died, another died, and a third was paused just after the reader woke.
Within three seconds of waking, while it still said that it was interrupted, the stream gave a sender's later messages. Up to 2.4 s afterwards came 12 earlier ones, or 1. Those were first tries, acknowledged just as the reader was cut off. In both runs the last of them was on the two stores that died, and on one other.

## A wrong guess

The lost messages looked like one skipped chapter, since they showed only with chapters. But the runs were by sender and not by keepers, and the events around them had the same cursor.
