# Pages on spare cores

**Problem.** A node read under 1,000 full pages a second that it had not cached, however many cores it had. Even with [signatures in lanes](eight-signatures-at-once.md), which were not kept, opening the records was still 54% of the reader's time, all on the core's thread.

| option | verdict |
|---|---|
| the gateway checks signatures after the core has made the page | Reasoned: the cache, the cursors and chapters would all hold unchecked messages, and one forgotten check shows a forgery. |
| the core splits one page among threads, and waits | Reasoned: each part repeats the doublings, and the core idles meanwhile. |
| the shell holds back a keeper's answer until it is checked | Reasoned: it has no topic keys, and would delay receipts. |
| **the core hands over a round's records, and goes on with that page when they come back** | Chosen. To the page it is only a later answer. |

Handing over costs two wake-ups. So the core opens the first 5,000 records a second itself, and all of them if there is no second core, or if 32 rounds wait for each. The threads start only when they are first needed.
A stream's pages stay on the core. A record is now decrypted once, where it was twice, or four times if it had to be fetched.

`history-cold.toml` with 3,000 topics, at 3,000 pages a second for 5 s. All five nodes and the bench shared three cores of a busy 2.1 GHz Xeon. Three rounds, in turn, with every page checked.

| pages answered a second | 1 | 2 | 3 |
|---|---|---|---|
| before | 830 | 920 | 650 |
| signatures in lanes | 1,680 | 1,180 | 1,100 |
| one decryption, and spare cores | 2,990, which is all | 2,380 | 2,520 |
| *that, for each CPU-second of the reader* | 1,980 | 1,540 | 1,600 |

On eight undisturbed cores it answered all of 4,500 a second, three times, at 1,490, 1,550 and 1,510 for each CPU-second. No higher rate was tried.

**Without the lanes,** as it is now, it answered all of 3,000 a second there, at 1,030, 1,030 and 1,040 for each CPU-second.

The second decryption was 6% of the reader's profile, and was not timed by itself. The reader is also a keeper. About a tenth of the pages fit its cache, and a fifth of the signatures its table of checked ones. Each topic has one origin, so its terms merge; many origins cost more.

**The limit.** The target was 2,000 pages a core, on all cores. What stays on the core's thread is the links, hashing the records for the proof, merging four lists, and its own keeper's answer. That was a third of the reader's work with the lanes, and computes to under a quarter without. So it could feed few more than three openers.
Going further takes a second core, which [costs sparse loads 27%](peak-rate.md#sharding-the-core).
