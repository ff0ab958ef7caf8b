# A setting holds at once, and its answer waits for the account's backup

**Problem.** `rename`, `ignore` and `notify` were answered from the node's disk, and left for the backup at the next tick. Model testers lost them [with a sibling, by a restore and to a quota](settings-were-lost-after-their-answer.md).

| option, all but the last on paper | verdict |
|---|---|
| Publish first, and apply once that is stored, as a join does | In an outage nobody could ignore a pest. |
| Wait only among siblings | A lone node's restore loses them too. |
| Answer `200` with a warning | No client would look, and none would retry. |
| **Apply at once, wait for the backup, and otherwise answer `503`** | Chosen. Every client already takes `503` for "may have taken effect", and the text says that it holds here and is still being sent. |

No new fact is stored. An entry of which the node has had no copy acknowledged was already saved as such, and sent until it was stored.
`Request::BackUp` waits for a publish that began after the call and had all such entries, so a run of settings shares publishes and none starves. A failed publish is now tried again after 1 s, and not 20.

**To add a kind of choice,** give it a `Fact` and a `Subject` in `rooms/src/backup.rs`, and let its call end in `Step::Save`. Release 0.5.0 would refuse an account with an unknown subject, so those go in `later_versions`, at the end of the row. Declined invitations are the first.

**The quota.** Entries still count in it, but past it the backup draws on a reserve: 256 KiB at once and then each day, for publishing and for reading. A sibling must be able to read the entry, and a node that has just started publishes nothing until it has read.
The reserve belongs to the user, so importing other accounts brings no new one. No limit at all would have made `rename` a free way to fill the stores.

**Every call, checked.**

| call | is answered after |
|---|---|
| `rename`, `ignore`, `unignore`, `notify`, `decline`, `import`, and a sign-up's name | the backup has it. All were early |
| a new account's first change | the users' log in the network has its key. These were early on a lone node |
| `mark_read` | [both files have it](a-read-mark-outlasts-the-timeline.md). It was early for one. It does not wait for the network |
| a room's changes and messages | the network has them, as before |
| devices, hooks, links and subscriptions | the users' log has them, by that log's own rule |

**Cost.** A round trip and a second commit for each setting, and one more publish for a declined invitation. An import also reads the backup first. In an outage these calls get `503`.

**Left.** Of two settings of one subject through two siblings, the later can lose if its node has not read the earlier and its clock is behind by more than the time between them.
