# Communities in the page, and their check from outside

## The page

| question | chosen | what lost |
|---|---|---|
| Where do a thread's messages stand? | In its own view, and indented in its channel. | Hiding them in the channel. A channel has one read mark, so hidden messages would count as read unseen, or stay unread for good. |
| What happens when the rules change? | The page asks again which loaded messages are folded, if `rules_version` has changed. | Loading anew moves the reader. Asking at each change of the room would have every open page read 500 messages at each join of a wave. |
| How many folded messages share a line? | 20. | One line for a whole run never fills the screen, so the page would load all of a flood. |
| How many replies has a thread? | The page counts those that it has. | Adding one for each update counts twice, since updates are applied again after a page that was under way. |

Updates that were made before a change of the rules can be taken after the page has learnt of it. So it also asks again after those whose cursor is older.

## The check

`tools.check.community` has five upgraded nodes and three of 0.4.0. Seven members write while nodes are killed, paused and cut off, and three moderators add channels, time out and ban.
Ten new accounts then send 40 messages a second until one `set_rules` stops them. Pages, members, channels and `updates` are compared with the record after each stage.

Its first run found two upgraded nodes that differed for good on whether one post was folded. A node then judged a post by when it got it, so one that had been away could fold what was sent before a timeout.
The rule was at first loosened for such posts. But nodes now judge by the post's own date, and it is strict again.

Nine runs have passed since, on two busy cores, six of them with the strict rule. Setting up took 13 calls. The last spam that an upgraded node took began from 0.27 s before the action was acknowledged to 0.08 s after.
