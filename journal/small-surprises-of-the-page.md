# Small surprises of the page

**Found by** a model tester, in a browser. The tests are in `web/test`, but for the one case that is named.

| how it showed | cause | fix | test |
|---|---|---|---|
| "Add a channel" changed one that existed | `add_channel` takes a known name for a retry, and then set its flag | The page refuses a known name, and the node any call that would change that channel | `community` |
| `help, off topic` made `#off` and `#topic` | Spaces split names there, and join them elsewhere | One function makes a name | `community` |
| Approval approved the flooders, and opening showed all spam, in silence | The page dropped what a change does | It says so before *Save*, and keeps the node's warning on the screen | `community` |
| A reply to a thread's message left the thread | The composer went by the open place | *Reply* opens the thread. Looking the parent up at the send would fail once it is no longer loaded | `community` |
| Esc lost the founder's key | A dialog closes unasked | It asks. A browser ignores a second `cancel` that is prevented, so it opens again instead | `community` |
| A timeout's notice outlasted it | No update comes at its end | A timer | `community` |
| A thread outside a community did not open | Such a room's place had no thread | It has one, and a way back | `rooms` |
| A device's new tab was signed out | No token of a link was remembered | A device's link asks for that, and its maker sees the token. It displaces no other token | `rooms` |
| A file of an outage landed after later text | Files and texts had queues of their own | Each waits for the other's earlier ones. A text still passes a file that is seen to be on its way | `files` |
| A full browser could not load the page | A failed `Cache.put` took the node's answer with it | The worker serves without its cache | `full_browser_cannot_load_page` |
| The console's *Given* was bytes sent, and 54 refusals stood beside none | The ledger's words for other things, and two counts under one name | *Sent* and *Received*, in `status` too. The total is split by cause | `console` |

**The order of files and texts brought a bug,** which another model tester found (`slow_room_holds_other_rooms`). All rooms' files shared one queue, so one that waited behind a text in slow mode held up every room's files, and their texts. Each room now has its own queue.
