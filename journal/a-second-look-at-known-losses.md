# A second look at the known losses

Most entries on these bugs end with "the node sees the same bytes in an innocent history". That shows that it cannot *serve* rightly, and not that it cannot refuse. So each was asked again: what would a refusal of the innocent history cost?
It cost little for [a retry after a rollback](memory-vouches-for-a-run.md), and for the first below.

## A backup without `users.key`

**Problem.** A folder without that file got a new key, and with it the standing of a new node. So its admin token held, though the node had replaced it since and the network had forgotten that (`forgotten_log_revives_access --keyless`).

| option | verdict |
|---|---|
| Every such folder needs `user confirm`. | On paper: so would every upgrade. |
| Date the folder by its last run. | On paper. An idle relay of 0.4.0 saves no time of that, and a copy has new times. |
| **It keeps its standing only if the earlier release last ran in that very folder, or never ran.** | Chosen. 0.4.0 sealed its data folder with a file's birth, by which `users.json` was judged already. [An earlier entry](siblings.md) had weighed only a missing data folder, and so left a restored one open. |

The doubt is saved in the new key, which is written first, so a crash does not end it.

**Cost.** A node with nothing but an admin token needs `user confirm` if its folder is moved as it is upgraded, which closes its links. One with users needed that already, and keeps its links: the first version closed those too, which the check of the samples caught.

**Left** (`--rolled-back`). A disk that is rolled back whole to 0.4.0 has the very files of an upgrade, and a backup from before a node's first start those of a new node.

## A send just after a leave

A private send goes by a read of the room's changes that is up to 5 s old, and a leave voids what it has not seen. So with a sibling whose stream is late, a send is acknowledged and lost. That had only been reasoned, and now has a test.
After 5 s it is refused, and a public room shows the message.

| option | verdict |
|---|---|
| Each private send waits for a new read. | Built, in the commit "Try a new read of the room's changes before each private send", and reverted. The test then passes. But every private message waits for a read of four keepers where a busy room needed none, and `a_message_is_one_publish…` fails. A send that crosses the leave is still void, as with any removal. To do it only among siblings would charge all their messages for one that its author sends after leaving. |
| Answer the leave only after 5 s. | On paper. The same message is lost, and the two calls merely count as crossed. |
| A leave voids no later message. | On paper. Readers of 0.4.0 would disagree, and a former member could go on writing. |

## Those that stay

All of this is reasoned.

| bug | the refusal, or the fact to store | why not |
|---|---|---|
| `power_cut_takes_the_logs_end` | No keeper vouches for its log after a power cut. | Every power cut of three keepers would need an operator. To sync the log's end before each answer is exact, and puts two syncs in a row on every publish. To sync it beside the batch leaves the last batch open. |
| `lost_sign_up_burns_link` | Refuse a sign-up whose tries are not numbered. | It breaks every program that follows the manual of 0.4.0, to save one use of a link. |
| `old_export_loses_to_backup` | Refuse an undated export that differs from the backup. | Every old export of somebody who has since been renamed differs, and may be her only key. The answer names what differs. |
| `lost_revocations_keep_users_out` | | It is a refusal already, and the only safe answer. |
| `a_cursor_from_just_after_a_burst…`, `one_who_joins_without_catching_up…` | Say "cannot tell". | Both warnings already say only that something *may* be missing. A refusal would never end, since no later answer settles it. |
| `…past_the_limits_on_carrying` | Carry without a limit, at the cost of the origin who signed the message. | Not tried, and the best lead. It bounds a store that feeds its fellows copies by what their origins had paid for once. But [an origin pays only behind its own lock](charging-the-named-origin.md), and homes of 0.4.0 would charge the carrier. |
| `…is_blamed_though_it_says_that_it_is_full` | A spare asks a full store to show a message that it has listed. | It is a real gap: a full store is no acting home, so nobody inspects it, and yet its lists count as copies. But the cheat of that test takes its lists from a fellow's log, and would pass by taking the message from there too, which [no audit can tell](who-is-inspected.md). To count no full store's lists would copy all that it holds onto a spare. |
