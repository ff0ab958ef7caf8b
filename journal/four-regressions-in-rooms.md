# Four regressions in rooms

**Found by** a model tester, who tried to break [the reads before calls](a-call-is-judged-in-a-current-room.md). 0.5.0 has none of them.

| case | cause | state |
|---|---|---|
| `two_dead_keepers_slow_direct_messages` | Each direct message waited 1.2 s for a read, though the last had just failed. | Mended: it does not wait while reads fail. One who has left in such an outage is asked again only by a later message. |
| `irc_takes_a_channels_name_for_an_id` | IRC now sends a channel's name, and the node tries any name as an id first. | Mended: IRC puts `#` before it. |
| `sends_swap_at_an_approval` | A denied send waits for a read and begins again. Later sends queue only behind another kind of read, and pass it. | Open. 0.5.0 refused those sends. |
| `level_by_name_undoes_a_later_one` | A setting by name waits for a read, and a later one by id has taken effect by then. | Open. |

The two that are open share a cause: a call that waits for a read holds no place among its account's calls. One queue for each account and room should end both, and replace `awaits_fresh_log`.
