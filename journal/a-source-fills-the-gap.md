# A dead machine sent every subscriber to the keepers

**Problem.** On [fifty real machines](fifty-real-machines.md), a tenth lost power and later a tenth were cut off. The others kept 79% of their publishes, and a publish took 233 packets, not 114.

**How we knew.** The simulator now fails whole machines and charges for handshakes. At 2,000 nodes it then took 204 packets: history 54, subscriptions 24, handshakes 22 and resends 13, against the real 51, 32, 30 and 17.
Its others kept 96%, so it is still kinder. Temporary counters of each frame and each sweep's cause showed the rest.

| cause | change |
|---|---|
| Each subscriber of a dead source read its gap from five keepers, at some 40 packets. A crowd's gap was read hundreds of times, from the stores that had just lost a fellow. | A subscription says how far it has got, and the source starts it from there. That start goes on down the tree. |
| A machine's 40 links end in one instant. Four losses in a row meant "cut off", so sound stores dropped and rebuilt the root of every topic. | It also takes a second of silence. |
| Returning stores were saturated, and were still everybody's first choice of root. | A swamped store is asked last. |
| One lost source made a node beat on all its links: 37,000 beats, and now 7,000. | That alarm is gone. |

## What each gains

800 nodes on 20 machines for 80 s, with seed 5, one run each. Calm takes about 125 packets there. "Others" have about 13,000 publishes.

| | others' refused | packets a publish | of them history | delivery p99 |
|---|---|---|---|---|
| before | 278 | 211 | 63.5 | 21.5 s |
| **as it now stands** | 19 | 187 | 36.3 | 5.4 s |
| all, with what failed below, and dials paced by the CPU | 5 | 187 | 35.8 | 5.2 s |
| but no gap is filled | 17 | 195 | 45.8 | 7.1 s |
| but swamped stores are chosen | 24 | 192 | 42.3 | 6.7 s |
| but four losses mean "cut off" | 9 | 187 | 36.3 | 5.4 s |
| but a moved stream dials its shortcut at once | 8 | 185 | 35.5 | 5.7 s |
| but a sweep takes its records from any home, and not that of its newest mark | 11 | 188 | 36.9 | 5.3 s |

Two runs of nearly the same code gave 5 and 8 refusals, and differed by 1.3 packets. So only larger differences mean anything.
With seed 17 the changes were added in turn: 433 refused at first, 225 with the first two, 109 with all, and 47 with paced dials.

At 2,000 nodes the others' share rose from 96.0% to 99.15%, packets fell from 204 to 191, history from 54 to 38, and the delivery p99 from 16 s to 5 s. The machines that lost power were still behind at the end.

**Real machines** then kept 96.9% in one run, which misses 99%. They still took 213 packets, 52 of them history, with a delivery p99 of 26 s. So the fall in history does not show there, and why is not known.

## Designs

| how to fill a gap | |
|---|---|
| the subscriber asks for each message that a start lists | reasoned: a round trip more at each level, and the reports would still not join up |
| the source starts from an old batch, and sends the rest again | reasoned: no change at the subscriber, but a new root has no old batch. Its first reports list the gap too |
| **one start with the reports and the messages** | The subscriber tries it on a copy of its cursor. If all joins up, it gives the messages in history's order, and otherwise none. |
| credit | not built: it would merge batches for a late subscriber, which its link does already |

A cursor moves only at a gap's last message, so one who resumes from within it gets repeats.

**The alarm's price.** A quiet stream whose source and entry die together is now found by its next beat, within a minute, and not at once. That is about one subscription in a hundred in this fault.

## What failed

**Wrong guess: that filling gaps would do.** It left the first fault with no sweeps, and took only 8 packets of 210 from the whole run. The second fault comes while the first one's machines are still saturated, and then a twentieth of the groups lack three keepers.

**Taken out again,** and kept on the branch `paced-shortcuts`. A moved stream waited for up to a minute before its next shortcut, which gains nothing once dials are paced.
Longer pauses between a busy node's searches, and dropping a check that too few keepers answered, gave 189.7 packets against 189.4.

**Filled starts made a quiet root worse.** One that sends no message now sends no such start either, and a sweep waited for its channel to start. So `one_keeper_cannot_withhold_from_anybody_in_a_crowd_with_or_without_the_home_that_gives_tips` found a subscriber
that knew of a message and did not read it for 9 s. The wait before a shortcut had hidden that. A sweep now waits only once the search has failed. All figures but the row in bold are from before this.

**Not built: moving a quiet stream only at its next message.** It would replace word of a dead store by a spare's tip. But a restarted root has forgotten its subscribers, and their next message would be up to a minute late.

## What is left

Of some 700,000 extra packets from the others, knocks and handshakes are a third. Sweeps are 200,000: those of the restarted nodes, one for each subscription, and of groups with three keepers down or restarted.
Moving streams is 170,000 with their acknowledgements, and resends to the dead are 90,000. A node has about one topic on each link to a store, so a cost for each link is a cost for each topic.

The streams are some 300 lines longer. They lost the alarm, and gained the replay.
