# Verdicts on communities and fast rooms

A model that wrote neither [communities](communities.md) nor [fast rooms](fast-rooms.md) tried to break both, as a user of real processes:
three to six nodes on three cores, with one node of 0.4.0 where a row says so. Most checks ran on 63ceae1d or just before it, and the last on 168802fa.
Each check ran once unless a row says otherwise, so this finds no rare race. No check lost, repeated or swapped a message.

## Communities

| promise | what was done | verdict |
|---|---|---|
| Only moderators moderate | A member tried ten calls, a read-only token seven, and a token for another room four. A moderator aimed at an owner, and an owner at the founder. | Holds. A `ban` of several that names a higher rank is refused whole. |
| Only moderators announce, or call `@room` | A moderator was demoted, and edited his old announcement into `@room SPAM`. | **Broke.** Mended in bda89525, and checked again. |
| Bad input is refused | Names, times and counts past each limit, 101 channels, 501 accounts, `via` with a line break | Holds. |
| `approval` with `recent` | 121 newcomers with 360 mentions, and older members who renamed, or left and came back | Holds: only the newcomers were folded, and the mentions were gone at the first look. |
| | `recent` in a second call | **Broke:** `second_recent_silences_nobody`. The first call's approvals cannot be taken back, so the second is now refused. One that ends an `open` entry and silences somebody still passes, or one approved newcomer would keep a wave going. |
| `closed` | By link, by a member's and a moderator's invitation, after a leave, after a removal, and through 0.4.0 | Holds. The last joins, and is folded. |
| Timeouts | Sends, edits, reactions, reports and hooks, and a leave and a join | Holds. |
| What is sent in a timeout is folded | A second timeout | **Broke:** `second_timeout_unfolds_the_first`. Only the last was kept. Now all are, and a higher version overrules the others only from its own start. |
| Slow mode, and `max_mentions` | Eight sends at once, a retry, a deletion, a leave and a join, an edit | Holds. A restart forgets the pause, so the next send gets `200` and is left to readers' folding. The docs now say so. |
| A ban of many purges | 119 accounts with 357 messages | Holds, on another node within 0.1 s, and `updates` named all 357. |
| A report stays open | Its reporter made 44 later ones, which were dealt with. | **Broke.** Mended in bda89525, and checked again. |
| Any member can report | Again, after a dismissal and an edit | **Broke:** `report_after_dismissal_is_lost`. Both reports are one record, so the second is now refused. |
| Changes that cross all hold | Six at once from two moderators, with no partition | Holds, and three nodes agree. |
| Folded messages notify nobody; channels have levels | Twelve combinations, to a webhook | Holds. |
| Hooks | Thirteen bodies, the secret as a token, another channel in the path, limited tokens, revocation | Holds. Blocks that have only `fields` get `400`, and so does a form whose first field is not `payload`. |
| The founder's key | The owner closed the entry and a channel, added one, and banned a member. The key then undid her. | Holds: all four were undone. |
| Sign-up links that join, and `export --room` | Good, bad and closed links | Holds. A bad link spends no use. |
| IRC | Channels that were added, closed, opened and renamed; announcements, edits, deletions and a ban | Holds. |
| | RoomServ's `send &garden/tools-… hello` | **Broke:** it went to `general`, since only the id at the end was read. Such calls are now refused without `--channel`. |
| Rules outlast the retention | 30 s of retention, and a newcomer after 80 s | Holds. |

Two things surprised, and were left. One key and text sent to two channels make two messages. And a promotion counts for the past, so a new
moderator's earlier `@room` then mentions everybody.

## Fast rooms

| promise | what was done | verdict |
|---|---|---|
| `follow` gives each message once, in order | Seven writers made 1,800 messages in three rooms, with edits, reactions, deletions, threads and two purges. The readers' node was killed twice and paused once, and a store was killed. One reader was quick, one stalled for 4 s at a time, and two kept reconnecting or replacing their `follow`. Two runs. | Holds. Each reader's state equalled its pages, with texts, reactions, mentions and counts. |
| It respects tokens and removals | A token that was revoked, expired or limited, a removed member, and bad cursors | Holds. |
| Memory shows what a restart shows | After those runs, counts were compared with pages, and both with what came after `kill -9`. Counts were also compared with pages 147 times while messages expired. | Holds. |
| A confirmed mark stays | Marks all through those runs. A power cut at once after the answer, five times for a room and five for a channel. | Holds. |
| One key for many leaves | 85 members with a node of 0.4.0, and 105 without: leaves at once and in a trickle, a killed node, two removals, and four senders | Holds. Eight who stayed had every message, and the leavers' node had none from after its last removal. In the trickle a send took up to 3.3 s. |
| 0.4.0's folder opens whole | A node that had read a community was killed, and upgraded. | Holds, for positions, marks, the cursor, channels, threads and search. |

The first run of `follow` seemed to lose deletions and reactions. The reader had crashed on each frame with a reaction, after it had taken the cursor.

Not tried: siblings, modified nodes, wrong clocks, partitions, files in channels, the page, and more than 125 members.
