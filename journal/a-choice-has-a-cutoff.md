# A choice has a cutoff, and a sibling reads before it notifies

## The problem

A sibling dated a user's choice by when it learnt of it. If the choice came first, [the backlog notified](a-returning-sibling-notified-of-its-backlog.md). If a message did, [that was lost](a-siblings-death-lost-first-notifications.md), or [went out against the choice](a-returning-sibling-notified-of-the-ignored.md).

## Where notifications begin

All but the last were dropped on paper.

| option | verdict |
|---|---|
| The time of the choice | A sender whose clock is 5 s fast would notify from before the subscription, with no fault at all. One whose clock is slow would be lost. |
| A read mark for each room | Exact, but a subscription would carry up to 1,000 of them in the users' log. |
| The node that passes a message tells the others | It costs a note for each silent message, and that node may be dead. |
| **One *cutoff* for all rooms: tags of the last 32 messages that the node has, and the date of the one before** | Chosen. In quiet rooms that date lies a day back, so no clock matters. |

A subscription has its cutoff in the users' log, with the tags of its open invitations. A louder level and an `unignore` have theirs in the account's backup. On the node that made it, a cutoff is a number of the timeline, and is exact.
That replaced the table `plain_floors`, and gave channels' levels and `unignore` a cutoff, which they never had.

A join has none, since the node has not read the room by then. Its floor is the time of its entry, and the read mark that it starts with now goes to the siblings at once.

A sibling that learns of any of these looks again at what it has passed since a minute before, by [the saved times](a-resume-goes-by-saved-times.md), but [only at what the choice concerns](a-second-look-judged-too-much.md). It knows what it has sent itself, as it knows what the others have.

## What it must know first

| option | verdict |
|---|---|
| Wait for the backup only after a start | It misses a pause and a cut. |
| A read within the last 5 s, as for a room's changes | An `ignore` and the next message can be milliseconds apart, on different streams. |
| **A read of the backup and of the users' log that began after the news came** | Chosen. At most two a second for an account, and for the node. |

At first it gave up after 30 s, as it does for a room. But a node that is cut off still reaches webhooks, and is trusted for 55 s. So it now waits as long as it takes.

Writing the outside check showed one more race. A client mutes through one sibling and unmutes through another that has yet to hear of that. The second saw no louder level, and made no cutoff. So `notify` and `unignore` read the backup first.

## Cost

Among siblings, a notification waits for one or two more reads, about 0.1 s on a short line and up to 0.6 s in a busy room. None leaves while its account's backup cannot be read.
A subscription's record grows by up to 400 bytes, and more with open invitations. `unignore` reads the account's rooms if it has a subscription.

## What is left

If the node that took a choice dies at once, the others take a later message for an earlier one if its clock is slower than the account's last 32 messages span. After a join, any slowness will do.
A choice through a sibling of 0.5.0 has no cutoff.
