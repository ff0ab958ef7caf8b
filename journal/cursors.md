# Cursors that miss nothing and rarely repeat

**Problem.** History is ordered by the sender's clock, and there is no leader. So a message can be
acknowledged *behind* a reader: by a few milliseconds on any busy topic, by minutes from a slow clock. A
forward cursor must still return it, and should not return anything twice. All of this was worked out on
paper; the simulator's cursor checker is the test.

| option | why not |
|---|---|
| the last key only | skips every late message |
| keepers refuse stamps behind a watermark | the origin must stamp again, which changes the id, while the first version may already be on a disk |
| re-read a time window, and list the ids already seen in the cursor | a topic at 2,000/s needs thousands of ids in each cursor |
| each keeper's incarnation and log position (the starting design) | no miss, but a message reaches three keepers at three moments and so is new three times; after a restart every position is void and the whole topic is new again; a keeper that the cursor does not name has no start at all |

**Choice.** A boundary key, plus marks on each keeper's *arrival clock*.
- A position that is a time survives restarts, and gives an unnamed keeper a safe start: the three arrivals
  of one acknowledgement lie within 8 s of each other. Each answer carries the keeper's clock, so a slow one
  is noticed and asked again from earlier.
- A repaired copy is dated back by its *age* at the source. Ages need no agreement between clocks.
- A late candidate is checked against the other keepers' marks in a second round. It costs a round trip,
  and only when there are candidates.

**A hole that nearly stayed.** A failed publish leaves one copy, and its retry is acknowledged minutes later.
That copy's arrival is then far older than the other two. So a publish of a message that has been held for over
5 s counts as a new arrival. The price is that such a retry can be read twice.

**What is left.** A repeat is possible when the only keeper that had a message by its mark is down. Clients
drop repeats by id.
