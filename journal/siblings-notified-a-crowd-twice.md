# Siblings notified a crowd twice (N61)

**Found by** a tester, a model. With no fault, 528 to 668 of 3,000 webhooks got one `@room` twice.

**Cause.** The first sibling needed 25 s for all. After 10 s the second took on each subscription that had no note yet, in the same order.

**Fix.** A node whose request has waited over 2 s for its turn says in the notes that it is behind. The others stand by until it has been silent for their usual wait.
A note's time now counts as no earlier than the last read, so a sibling's slow clock does not make it look silent.

| not chosen | why |
|---|---|
| Stand by while a sibling sends anything | On a node in use that is always, so a notification that only the second can send would never leave. |
| Stand by while it sends the same message to others | 3,000 different messages at once would double as before. |

**Test.** The case `siblings_notify_a_crowd_twice`.

**Cost.** While one sibling has a queue, the others do not help.
