# Live messages stay as they came, and six other things that the screen said wrongly

`web/test/screen.test.ts` shows each in Chromium.

## Order in a channel

The page inserted by `sent_at`, so when two people typed at once, the slower message pushed the faster one down.

| option | verdict |
|---|---|
| Hold live messages for a moment, and sort those | Not built. It delays all, and only narrows the window. |
| Append every live message | Not built. One from before the loaded pages would stand at the end, while scrolling back leads to its neighbours. |
| Append, unless it is older than all that is loaded | Chosen. That one goes above the mark where the pages end, as before, which moves nothing on the screen. |

Three things had relied on the order. Pages now insert before the first later message, since the last earlier one may be a late one at the end. The unread count gets a sorted copy. A cut keeps what is newer than its page's start, wherever it stands.
One's own message stands at the end until its receipt, with its live copy hidden. The copy takes that place, or the receipt would make it jump.

The first version failed the test of a crash: what was typed offline got its receipt before the stream had caught up, and stood above the whole backlog. So a message that was held up stays below earlier ones until the stream brings it. Doing that for every own message would bring the jump back, since a receipt often beats the live copy.

## The others

| wrong | now |
|---|---|
| A direct message that nobody gets looked sent. | `me` has `peer_absent`, and the room warns. A refusal stays secret: it looks like no answer. |
| An unsent message stood under the last speaker's name. | It has its writer's heading. |
| An open picture outlived its message. | Its dialog closes at a deletion, a purge, a removal or an ignore, and when the node has read its rooms anew, since deletions may then be missed. |
| A closed tab's message waited until another tab wrote. | A closing tab signals through the storage, which keeps the signal behind the message. Web Locks would cover a crash too, but pages without HTTPS lack them. |
| A retried message showed twice, and then not at all. | Its echo hides it until a try fails again, and its receipt keeps it until the echo. |
| With the node down, a room that had been open was empty. | The last 20 rooms' messages are kept, and follow the updates. |

A text still passes a file that is being sent. A file of 25 MB would hold a talk up for minutes, and a test demands that it does not.
