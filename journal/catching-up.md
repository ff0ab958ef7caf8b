# Catching up with a topic that keeps growing

**Problem.** A subscriber that was behind read one page each round trip or two, and dropped its held live messages at 4,096. A resumed stream read
pages of 200, in up to four rounds each: on real machines 150 to 300 messages a second, so on a topic of 265 a second its lag grew to 253 s.

| option | |
|---|---|
| give live messages at once, and fill the gap beside them | reasoned: out of order, and the memory of what was given would have two fronts |
| answers of several MiB | reasoned: one frame would hold up a link, and one loss all of it |
| a page, then up to 16 stretches beyond it at once | simulated at 15,000/s and 2% loss: 4,500 messages in 0.3 s, so it only kept pace |
| **also, keep the first page's marks to the end** | the gap is finite, needs no more first pages, and held messages do the rest. It caught up within that test's 3 s |

The stretches' starts are guessed from the density of the last page, and overlap by a fifth. They are joined for as long as they do overlap, so a wrong guess
wastes bytes and leaves no hole. They ask the same keepers as of the same marks, which makes them one long page to the cursor.

**Wrong guess: that the rate was the trouble.** The first wide reads chased the head of the topic, reading again what was already held.

The outside check, at 1,500 publishes a second with a partition, a kill and a pause, then saw no delivery later than 16 s.

## At 20,000 messages a second

Real processes on a loaded machine: `hot-topic.toml`, with all eight nodes subscribed and one paused for 4 s. Each row was found by logging every page of a gap.

| what went wrong | change |
|---|---|
| With no fault and two subscribers, at 40,000/s, delivery p99 was 14 to 18 s. A channel remembers 65,536 messages, there 1.6 s. Each publish slower than that looked like a replay, and started a read. | A stream's own memory judges it. p99 466 ms. |
| Reading gave 5,000 to 13,000 a second beside the live messages, which share its link. It could never win. | The option first turned down: once the marks are fixed and 8 MiB are held, later messages go out of turn. The memory of what was given is split at that key, so it has one front on each side. |
| One keeper's stream carried the cursor's key 2.5 s ahead of the others' marks. The 50,000 messages between were late, at 500 in three rounds. | When a page is mostly late messages, the key goes back to them. |
| Stretches took as long after the load as during it. My guess was that a few half-stored messages spoilt their digests. | Keepers list keys for pages of any length. That removed the digests, but a wide page still took 0.2 to 0.4 s, so the guess was at most part of it. |
| A resumed stream chased the topic in the gateway. | If eight pages do not shorten its lag, the core takes over. |

With only the first two and the last, the paused subscriber lacked 75,000 messages 30 s after the load. After them none was missing, and delivery p99 was 528 ms.

## At 40,000 and 80,000

At 80,000 a second half of the deliveries had not come 30 s after the load. A log of each lost source showed why: one link carries about 40,000 of these
messages a second at 40 ms, so its queue overflowed and it closed. Eight origins publish over eight links, so no way of reading can outrun every topic.

| option | |
|---|---|
| a fixed rate for each topic | reasoned: too low for a fast network and too high for a far one, and what homes refuse goes to the spares |
| a topic goes no faster than its slowest subscriber | reasoned: anybody could stop a topic |
| **the same, but only past 8 MiB/s** | Every delivery arrived at 80,000 a second, with a p99 of 552 ms. The keeper reports the feed's queue in its proofs, so origins refuse before anything is stored. |

It has a price. Without it, the new laps alone (`cursors.md`) had 99.6% of 40,000 a second acknowledged, with a delivery p99 of 373 ms. With it, 87% are.

Logs of a paused subscriber at 30,000 a second showed three more faults:

| what went wrong | change |
|---|---|
| Stretches were cut by the density of *new* messages. Where the reader had had most, they left gaps, and a page was 700 messages. | They are cut by what the keepers list, and list keys alone where most are old. |
| The first page took longer than the held messages took to overflow, which began the sweep again, every second until the load ended. | Messages go out of turn even before it. The stream's memory is split a second time when it comes. |
| Both homes sent every record. | One does. |

That run's refusals fell from 12% to 0.5%.

**What is left.** Beside live messages a gap is read at about 15,000 a second, so 4 s of that topic took 19 s. A second gap while messages go out
of turn can outlast the stream's memory: it then ends aloud, and the resumed stream repeats much. A slow link further down a tree does not slow the topic.
