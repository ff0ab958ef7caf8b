# Verdicts at the end of 0.5.0

**On 8df6a647, no record lost an acknowledged message, had a hole in a page, swapped a sender's messages, or repeated one within a stream.** The five promises held, as did those of rooms, communities, siblings and the upgrade.
**But 11 of its 14 records break a lesser promise,** and two of those ended with a reader still behind. The README lists each such breach.

## Method

The checker is a model that wrote none of the code. Its program shares none with the nodes or with `tools/check`, and is not in this repository.
Each node was a process, at 40 ms and 2% loss, and a record had 8 to 34 of them for two to six minutes. Clients wrote down all that they sent and got, and a judge read that afterwards.

| load | who |
|---|---|
| topics | Publishers with keys and stamps, on 40 busy and up to 300 quiet topics. Up to twelve users who wait, or send bursts with keys, numbers or neither. Readers that stay, roam, begin during faults, or hang up within a burst and read a page of two. |
| ledgers | Every node's accounts, twice a second, with their signatures checked. |
| rooms | Nine residents, eight guests who come and are removed, one who moves, webhooks and IRC. |
| communities | One whose timeouts and closed channel keep changing, and one with approval and slow mode. Newcomers are approved or banned. |
| siblings | Three, with five users whose client fails over as [the manual](../docs/siblings.md) says. Tokens are made, tried everywhere and revoked. |

A third of the publishers' messages carry their own stamp, of which some lie a second ahead and some minutes behind, and 4% are sent twice at once. So one user's stamps do not rise, against the manual's advice. *Plain* records have none of that.

Most faults' names say what they do. `chaos` is two minutes of overlapping kills, pauses, cuts and lost disks. `blinks` are cuts of about the time that ends a link's generation, and `narrow` leaves the relays two stores.
`senderloss` takes the relays' data between a try and its retry. `home…` and `sib…` hit the nodes of rooms' users and of siblings. `upgrade` goes one node at a time from 97f9fa98.

**The judge caught all of 141 spoiled records,** of which 54 are for streams, communities and siblings. On 0.4.0 itself it found 375 swaps.

## The last set, on 8df6a647

The seeds were fresh, and each ran once. All 14 shared twelve cores, which were about 91% busy, so their times are upper bounds. They had 117,307 publishes acknowledged, 660,692 live deliveries, 103,006 calls in rooms and communities, and 3,318 sends through siblings.
The p99 is of live deliveries in calm, in seconds. It is bold above the promised 0.6 s, which does not apply beside jitter.

| record | seed | network and load | faults | acknowledged in topics | p99 | other violations |
|---|---|---|---|---|---|---|
| topics | 962607 | chapters | kill2 pause2 cut wipe2 blinks senderloss allpower | 12,417 | **1.21** | older than the stream 62 |
| topics-chaos | 962608 | chapters | chaos | 11,874 | **1.19** | unanswered 1; older than the stream 310 |
| crowd | 962611 | chapters, crowd | crowdkill crowdpause crowdcut crowdroll | 7,349 | **0.81** | not come, resumed 746 |
| defaults | 962609 | no impairment | kill2 pause3 join wipe2 leave old2 allpower | 9,234 | **2.8** |  |
| calm | 962612 | chapters, plain | calm | 4,158 | 0.29 |  |
| shaky | 962613 | one shaky relay | island kill2 blinks | 9,642 | **1.1** |  |
| jitter | 962614 | 300 ms of jitter | kill2 | 2,855 | **39.67** | stays interrupted 4; not come, resumed 446; unanswered 1; refused in calm 21 |
| ledgers | 962610 | cheats | half quietheal oneway allpower_lose2 flap lossy | 8,136 | **4.2** | unanswered 1 |
| rooms | 962603 | rooms | homepower narrow homewipe homepause blackouts roomsdb homeold | 8,418 | **0.63** |  |
| rooms-chaos | 962604 | rooms, chapters | chaos | 7,145 | **1.07** | unanswered 3; older than the stream 77 |
| community | 962601 | communities, siblings | narrow homepower half homeold sibkill sibwipe+kill2 sibsleep | 8,690 | **0.85** |  |
| upgrade | 962605 | from 0.4.0, rooms, chapters | upgradehalf kill2 blinks joinboth wipe2 upgrade allkill | 9,333 | **1.37** |  |
| upgrade-chaos | 962606 | half 0.4.0, chapters | chaos upgrade | 11,258 | **1.19** | older than the stream 51 |
| community-upgrade | 962602 | half 0.4.0, communities, siblings | homecut+sibkill sibold homewipe sibrebuild siblongcut upgrade | 6,798 | 0.36 |  |

| promise | verdict |
|---|---|
| 1. Three disks, and readable at the end | Held. |
| 2. No rollback, and both signatures | Held. |
| 3. Agreement within 10 s of a heal | Held. The slowest took 4.3 s. |
| 4. `over_quota`, and no silence | Held. A freeloader heard it 111 requests after it was cut off, and a liar 41. Their streams ended with it. |
| 5. Creditors first | Held, in a run of its own: all 1,900 of a creditor's publishes were served beside 11 flooders. In another, 120 sybils got 1.6%. |
| No honest node is throttled | Held. |
| Retries are one message; pages and cursors miss nothing | Held. |
| A sender's order, in streams and the pages between them | Held, in 228,139 deliveries. With 0.4.0 at an end 1,743 were swapped, which is not promised. Of 45,265 repeats after resumes, 3,450 came after their sender's later messages, so a reader must drop repeats. |
| One stream repeats nothing, and a new one gets a retry | Held. |
| A stream misses nothing | **Not shown in two records.** In `crowd` a roaming reader of the busiest topic lacked 746 messages 30 s after the load. Its resumes kept beginning at the cut, and it said `interrupted` and was still receiving. So they were likely late and not lost, but the record ends there. `jitter` had 446 such. |
| A new stream gives nothing from before it began | **Broken** in four records, all with chapters. Streams that began during a fault gave messages from 5 to 35 s before them. 156f5089 does so too. |
| Every request is answered in 10 s | **Broken** by six resumes, which took up to 16 s. |
| Calm times: 99.9% served, and fast | Served, but for 0.7% in `jitter`. **Deliveries missed their p99** in 10 of the 11 records with clients' stamps and no jitter. The plain one met it. |
| Rooms | Held, with 600 idle rooms on three nodes too. |
| Communities | Held: 1,173 sends that a rule forbade, and 525 changes of rules. |
| Siblings | Held. The slowest call took 2.6 s while one failed, and none of 4,090 tries of a token worked 60 s after its revocation. |
| The upgrade, and packs | Held, with all nodes upgraded under load in three records. |

Not tried: wrong clocks, expiry, revoked or lying stores, twins, full disks, more than 34 loaded nodes, the founder's key, `recent`, and siblings' read marks.

## What was found on the way

| finding | first seen on | outcome |
|---|---|---|
| A page from a cursor within a burst gave a sender's later message first, with no fault. | 156f5089 | Mended in f59616b3. |
| That mend put a failed publish in a page twice. | 1ae17828 | Mended in 4290d75a. |
| After keepers restarted, streams held senders for good, since their last resort was a read in 20 s for the whole node. | 1ae17828, by 9cf66f5c | Mended in 4290d75a. Three seeds that had shown it then did not. |
| Upgraded nodes folded different messages, each by the try that it had read. | 156f5089 | Mended in b8a8b98e. |
| A sibling that was cut off gave out tokens that the others refused. | 156f5089 | Mended in 69da9740. |
| One node showed a room's message after its sender's next, once, during `chaos`. | 156f5089 | A possible cause is mended in 9cf66f5c. It is too rare for these records to confirm that. |
| With stamps that do not rise, live messages are up to 10 s late in calm. | 156f5089 | **Open.** The same seed had a p99 of 7.6 s with them and 0.2 s plain. Since 9cf66f5c it shows without chapters too. |
| A single resume waits up to 16 s for `subscribed` while keepers are out of reach. | 156f5089 | **Open.** |
| With 300 ms of jitter on every link, the network does not recover. | 156f5089 | **Open.** 0.4.0 refused 1.6% for 3.0% on that seed, and drained. At 80 ms, or on one relay alone, nothing broke. |
| A stream that begins during a fault gives older messages. | 8df6a647, and then 156f5089 | **Open,** and not traced. |
| One call's connection broke on a running node. | 156f5089 | Seen once, and not traced. |

**The directory's packs** had never met 0.4.0. Among 1,100 listed stores, of which 83 ran and half of those on 0.4.0, relays and stores joined through each release, were killed, lost their files and were upgraded.
All 41 starts had the whole directory and read whole pages.

### The checker's own mistakes

- A refused WebSocket handshake was written down as no answer, and so was a socket that had died with its node. On 156f5089, that is most likely all but two of the `unanswered` of seeds 31, 32 and 33, and some of seed 23.
- A checkpoint counted as regained only once `peers` answered, which waits for the users' log. It now takes an answer that lacks it.
- A send that a purge voids may be shown first, as the manual says. It must now be gone within 5 s. An `undo` of an equal is refused, so only owners send it.
- Two further records are left out: one of an older build, and one whose recorder was given a fault that its load lacked.

## The earlier records

Up to five shared four cores. Only the last four had streams that began during faults.

| program | seed | network and load | faults | acknowledged in topics | p99 | other violations |
|---|---|---|---|---|---|---|
| 0.4.0 | 24 | 300 ms of jitter | kill2 | 2,957 | **41.36** | stays interrupted 36; refused in calm 56; swaps 374; swaps across a resume 1 |
| 156f5089 | 11 | chapters | kill2 pause2 cut wipe2 blinks | 11,606 | **5.87** |  |
|  | 33 | chapters | chaos | 10,291 | **1.43** | unanswered 18 |
|  | 51 | chapters | calm calm | 7,655 | **3.6** |  |
|  | 51 | chapters, plain | calm calm | 7,647 | 0.27 |  |
|  | 61 | plain | calm | 4,070 | 0.21 | a page swaps 5 |
|  | 62 | chapters | calm | 4,527 | **1.19** | a page swaps 6 |
|  | 81 | chapters, crowd | crowdkill crowdpause crowdcut crowdroll | 8,004 | 0.45 | a page swaps 2 |
|  | 7009 | no impairment | kill2 pause3 join wipe2 leave old2 allpower | 9,449 | 0.35 |  |
|  | 7010 | cheats | half quietheal oneway allpower_lose2 flap | 7,511 | 0.34 |  |
|  | 23 | 300 ms of jitter | blinks island kill2 flap allpower | 8,271 | **94.12** | cursor behind 5; topic unread 2; stays interrupted 100; not come 3,922; not come, resumed 10,499; unanswered 30; refused in calm 5,335 |
|  | 24 | 300 ms of jitter | kill2 | 2,609 | **69.51** | cursor behind 1; stays interrupted 51; not come, resumed 1,079; unanswered 1; refused in calm 91 |
|  | 25 | one shaky relay | island kill2 blinks | 9,984 | **0.79** |  |
|  | 26 | 80 ms of jitter | blinks kill2 allpower | 6,286 | **1.39** |  |
|  | 21 | from 0.4.0, rooms, chapters | upgradehalf kill2 blinks joinboth wipe2 upgrade | 9,391 | **4.63** |  |
|  | 41 | half 0.4.0, chapters | chaos upgrade | 12,311 | **4.63** |  |
|  | 9100 | rooms | homecut wipe2 | 3,741 | 0.56 |  |
|  | 31 | rooms | homepower narrow homewipe blackouts roomsdb homeold | 7,926 | 0.4 | unanswered 7 |
|  | 27 | rooms, chapters | chaos | 6,828 | **1.31** | unanswered 2; a room swaps 2; a connection broke 1 |
|  | 12 | communities, siblings | homekill+sibcut sibkill homepause sibwipe | 4,147 | 0.53 | new token 2 |
|  | 22 | half 0.4.0, communities, siblings | homecut+sibkill sibold homewipe sibrebuild siblongcut upgrade | 7,662 | 0.2 | unfolded 60; folds differ 10; new token 8 |
|  | 32 | communities, siblings | narrow homepower half homeold allpower sibwipe+kill2 sibsleep | 7,769 | 0.28 | unanswered 10 |
|  | 71 | communities, siblings, chapters | chaos | 5,168 | **0.96** |  |
| a draft of 9cf66f5c | 11 | chapters | kill2 pause2 cut wipe2 blinks | 11,991 | **1.93** |  |
|  | 33 | chapters | chaos | 9,609 | **7.04** | unanswered 6 |
|  | 51 | chapters | calm calm | 7,926 | **2.92** | a page swaps 4 |
|  | 62 | chapters | calm | 5,032 | **2.61** | a page swaps 9 |
|  | 61 | plain | calm | 4,149 | 0.19 | a page swaps 12 |
| bda6462f | 22 | half 0.4.0, communities, siblings | homecut+sibcut narrow homecut+sibcut narrow upgrade | 4,637 | 0.25 |  |
|  | 91 |  | senderloss senderloss kill2 senderloss | 11,815 | **6.07** |  |
|  | 92 | rooms | narrow homewipe homekill roomsdb narrow+homepause | 6,997 | 0.38 | a page swaps 8 |
| 5763b603 | 101 | half 0.4.0, communities, siblings | homecut+sibcut narrow+sibcut homecut+sibcut upgrade | 4,332 | **0.72** |  |
|  | 102 | from 0.4.0, rooms | homecut upgrade homecut homekill narrow | 5,786 | 0.25 | a page swaps 8 |
|  | 103 | rooms | homewipe homepower narrow roomsdb homepause | 4,924 | 0.33 | a page swaps 2 |
|  | 121 | half 0.4.0, chapters | senderloss upgrade | 4,316 | 0.28 |  |
| 1ae17828 | 111 | chapters | calm | 4,766 | **1.8** |  |
|  | 112 | chapters | chaos | 12,897 | **1.37** | twice in a page 3; stays interrupted 2; not come, resumed 1,012; not come 154; unanswered 3 |
|  | 113 |  | lossy calm lossy blinks | 9,334 | **1.22** |  |
|  | 114 | half 0.4.0, chapters | kill2 pause2 cut senderloss upgrade | 7,759 | **24.5** | stays interrupted 4; not come 7 |
|  | 115 |  | kill2 pause2 pause3 oneway kill1 flap | 8,957 | **1.66** | twice in a page 2 |
|  | 121 | half 0.4.0, chapters | senderloss upgrade | 4,569 | **2.19** | stays interrupted 3; not come 3 |
|  | 122 | half 0.4.0, chapters | senderloss upgrade | 4,765 | **2.07** | stays interrupted 4; not come 26 |
|  | 123 | chapters | senderloss rolling | 4,322 | **2.27** |  |
|  | 124 | from 0.4.0 | upgrade | 3,806 | **1.43** |  |
| ad2cf67a | 131 | rooms | homekill narrow homepause | 3,987 | **0.64** |  |
| a draft of 4290d75a | 121 | half 0.4.0, chapters | senderloss upgrade | 4,252 | **2.14** |  |
|  | 122 | half 0.4.0, chapters | senderloss upgrade | 4,685 | **1.79** |  |
|  | 112 | chapters | chaos | 9,940 | **1.58** | unanswered 4 |
|  | 115 |  | oneway pause3 oneway | 6,177 | **1.04** |  |
|  | 142 |  | oneway cutwipe | 9,207 | **7.61** |  |
| 424aacf2 | 142 | plain | oneway cutwipe | 9,008 | 0.2 |  |
| 156f5089 | 151 | chapters | cut | 5,286 | **1.58** | a page swaps 1; older than the stream 2 |
|  | 152 | chapters | kill2 pause2 | 5,377 | **7.8** | a page swaps 1; older than the stream 142 |
