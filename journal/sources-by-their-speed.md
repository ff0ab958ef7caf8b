# Asking sources by their speed, and listing only what differs

Three problems in one merge. The figures are from `crates/replica/src/replica/merges`, which runs a real merge and real logs in simulated time, with 40 ms round trips and no loss.
They count bytes and round trips, and are the same in every run.

## One slow source set the pace

**How it showed.** Two servers and a store at 1 Mbit/s held 30 MB. An emptied server had 170 of 600 messages after 40 s, and refused every publish meanwhile. Holders took equal turns.

**The floor.** The slow one cannot be left out: a store that has lost data must hear every fellow, since a liar may hide a copy, and each holder has a say in a copy's date.
But its *word* is needed, and not its records or even its ids. What it alone knows is its arrivals, about 3 bytes each. At 1 Mbit/s that is 40,000 messages a second.

| option | verdict |
|---|---|
| a few fetches at a time for each source, taken from one queue | Reasoned only. The slow line is then always full of records, and the lists that every step needs wait behind them. |
| least delay times open questions, as load balancers do | Reasoned only. With 30 questions open at a fast source, an idle slow one wins again. |
| skip the lists of sources whose sums agree | Reasoned only. A retry leaves the sums alone, so a copy could be dated by a try that failed. |
| **a window for each source**, of what it has sent in the last half second, and **no fetch for one that is four times as slow** | Chosen. What it has been asked for already is asked again of another. |
| **brief lists**: one source lists, and those with the same sums send a hash and their arrivals | Chosen. The planner gets exactly the same facts. If the hash differs, all list in full. |

By arithmetic, the windows alone would stop at 2,000 messages a second, which is what the slow source can list in full. Brief lists alone gain nothing, since records fill its line.

| refill of one span from two sources, at 16 MiB/s | before | after |
|---|---|---|
| 240,000 messages of 350 B | 6.4 s, 56% of the rate | 4.0 s, 89% |
| 120,000 of 800 B, one source at 1 Mbit/s | 421 s, and it sent 53 MB | 7.1 s, 63%, and it sent 0.66 MB |
| 1,600 of 50 kB, the same | not run | 4.6 s, 82% |

These shares leave out the second's worth that a store may take at once, and include the time to learn who is slow: up to two replies, or 2 to 4 s at that rate, and again about once a minute.
The first row gained by the wider window: eight steps of any kind at a time could not fill 40 ms.

**A wrong guess.** I first compared only the present delays. But the fast source ran into its own `repair_rate`, its queue grew to half a second, and the slow one seemed no worse:
55% of the rate. A source must now also be near the best in its *quickest* large reply.

**With real nodes** the 30 MB took 3 to 7 s, of which 3 s is the compulsory wait. But in 3 runs of 15 the store still copied at the slow one's pace, while its status said that it waited for the fast one.
I first suspected the new windows. But the fast one was no source any more: a merge goes on without a source whose link has dropped, even if it can then never make the store ready.
I infer that the link was replaced just after the start; a partition of 4 s gives the same status in simulation. Such a merge now begins again once the link is back. 24 runs of 24 then took 3 to 11 s, on a busy machine.

## Small differences were listed whole

**How it showed.** In a leave, one keeper went through 6.7 million entries to copy 1,100. There were two causes. A bucket of up to 8,192 was listed however little it differed.
And wherever a spare held anything, all the homes were listed too, only to learn that they held it as well.

Now a bucket that is nearly ours, or nearly that of three vouchers, is cut into parts of 16 messages. One question lists many such parts, since a round trip for each would cost more
than it saves. And the homes are asked only about the messages that the spare has listed.

| 40,000 messages, sent in 20 s | before | after |
|---|---|---|
| a home lacks 20 of them | 738 kB, 377 ms | 156 kB, 205 ms |
| a spare among three homes and another spare, which holds 400 | 1,765 kB, 1,843 ms | 127 kB, 166 ms |

The first row is the narrowing alone, and the second mostly the asking. A bucket that differs still costs a summary of about 2 bytes for each of its messages.
Invertible Bloom tables would cost only the difference, but need a decoder, a second try when they overflow, and a way to tell who else holds a message. They were not built.

## Going on from the last merge

At a change of group only the last seconds should be compared, whatever the dates of what came in them. [Positions were once rejected](comparing-logs.md) as the only way to compare.
Here they only say *where* to look: each source names the times of sending that it has appended to since its position, and those are compared with all sources as ever. So the rules
on holders, dates and claimants need no second form. Following each source's log entry by entry would have shown who gained a message, but not who else held it.

A position counts only in the process that gave it, and only while its log has merely grown. With a month of messages and a spare, a merge after no change takes one round trip and under 1 kB.
