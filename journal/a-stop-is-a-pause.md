# A clean stop was worse than a crash

**Problem.** Two of five stores die, and the other three serve. One of those is stopped and started, and everything is refused for good. `kill -9` would have cost a second.
A stop left a marker in the folder, which a backup can copy. So three fellows had to confirm that no later life existed, and there were two.

| option | verdict |
|---|---|
| two fellows confirm a marker | [Gave holes](clean-stops-beside-a-dead-store.md). |
| leave both the marker and the note in memory, and keep the life if the note fits | On paper: a backup of that folder names a life that then goes on, so no fellow can refute it. |
| leave the marker if all fellows are in reach, and else the note | On paper: they may die just before the stop, or during it. |
| the node asks systemd whether the machine is going down | Detection, and of one supervisor only. |
| **a stop leaves the note; `mark-stopped` turns it into the marker** | Chosen. The package runs that from a unit that stops only with the machine. |

`mark-stopped` spoils the note before it writes the marker, so a failure between the two costs a catch-up and nothing else. A node with no tmpfs still writes the marker as it stops.

**Cost.** A reboot without the command is now a power cut: 3 to 4 s and a comparison. The second unit has not run under systemd.

## Wrong guess: that a stop can be exactly a crash

Stores are stopped in order to be moved, and the note stays on the old machine. Let two be moved, run, and be started on their old machines again, which have not rebooted. Each is ready at once, in a life that has ended.

| group | on paper, a whole read from those two and keepers that missed the move |
|---|---|
| three | The two are enough by themselves. |
| four | They need the third, which missed the move only if it was excused before they stopped. Their own folders show that fence. |
| five | They need two more, or one and an excuse. Their new lives were saved by all but the excused keeper, so one of those knows. |

So a stop keeps the life in groups of five, and in those of four with no fence (`answering::keeps_life`). Elsewhere it counts as marked, as before. One of three that is stopped beside a dead one therefore still waits, where a crash would serve pages.
Two stores that crash and are moved have the hole that [two twins](lives-and-fences.md#groups-of-three-and-four) have.

**Tests.** `a_store_that_is_stopped_and_started_beside_two_dead_ones…`, `three_of_four_that_were_stopped_cleanly…`, `two_stopped_stores_that_ran_elsewhere…`, and `two_restored_stores_of_four…` with and without markers.

## Is such a store a twin?

The guarantees came to count it as one, which allows one in a group where two old disks were allowed. That is more than is needed. The worry is that two such stores write with the keeper that missed their move.

| how they moved | why that fails |
|---|---|
| that keeper was excused first | Their old folders have its fence, and two fellows cannot save its return. |
| in turn | The second's old folder knows the first's new life. |
| together | Neither catches up on its new machine without that keeper, so nothing was written there. |

**Wrong guess: that a second move would show a hole.** In the third case the old machines do acknowledge, and the message stayed in history when the others returned. After a second move the page was refused.
`two_stopped_stores_that_wrote_elsewhere…` tries each way among three, four and five stores. Stores that crash and are moved remain twins, as they were.

### Among four, it is

A second reader found a fourth way. A keeper whose disk hangs gives its messages to a catch-up, and saves nothing. So both stores get ready on their new machines with no fence, and that keeper never learns of it.
If it then crashes and meets only their old machines, all three are ready.

| stores | a publish there | a whole page there |
|---|---|---|
| four | acknowledged | lacked a message in 3 of 4 seeds |
| five | acknowledged | refused in 4 of 4 |

Nothing was lost once all had met. Among three a stop never keeps the life. So the wider promise holds for groups of three and five, and **not for four**. Streams were not tried.
`two_of_four_that_moved_beside_a_hung_disk_serve_no_hole_from_their_old_machines` is expected to fail. Ending the life at every stop among four should mend it, at the price of a wait wherever a fellow is down and not yet excused.
