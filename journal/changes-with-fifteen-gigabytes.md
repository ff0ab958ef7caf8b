# Does a change of group cost no outage at a store's real size?

**The question.** Leaves, joins and refills were timed with a few gigabytes among all stores. The mean store holds 15 GB, and six of those do not fit the one machine's disk.
Seven machines are the fewest that answer: five keepers, one more store to come and go, and a relay for the users.

## The run

Commit 65c1686, once. Seven virtual machines of four cores, with 2 ms between them. Six stores held 41 million messages of 300 B in 30,000 topics, 10 to 16 GB each, and `repair_rate` was 64 MiB/s.
The relay sent 50 publishes and 50 pages of 50 messages a second throughout. The steps followed one another on the same store.

| step | took | refused or short | p99 of a publish, a page | the slowest |
|---|---|---|---|---|
| calm | | none | 107, 136 ms | 0.5 s |
| a leave with 15.7 GB, cut off by the script's limit | 165 s to copy, and **not over after 420 s** | none of 41,966 | 188, 203 ms | 0.5 s |
| its disk is emptied, and refilled to 12.8 GB | about 185 s, at 87% of the rate | none | 47, 44 ms, in the first 131 s | |
| a leave with 12.8 GB, which the others mostly had by then | **565 s** | none of 55,962 | 31, 29 ms | 0.6 s |
| it joins again, empty | about 190 s until it was listed; stopped 50 s later, with 2 GB copied | none of 24,022 | 36, 37 ms | 0.95 s |

**No outage, but changes are slow.** Most of a leave is not copying. The future keepers take turns, and each first compares its whole spans with fellows whose holdings differ by millions,
at some 40,000 messages a second. Taking turns saves copies, and is not needed for comparing. That was not changed.

**Wrong guesses.** The script allowed a leave 420 s, from the rate alone, and then emptied the disk. And it waited for the refilled store to hold what it had held, though three others now held a fifth of that.

Not tried: a vote, a tenth of the size on these machines, delay and loss, and a fault in the middle.
