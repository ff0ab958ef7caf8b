# A paused sibling dropped marks (N63)

**Found by** a tester, a model. After a pause of 40 s, a sibling showed read messages and declined invitations for good.

**Cause.** It read the notes first, and dropped a mark in a room that was not on the account's list yet. It also used a mark only once, though the messages that it named had yet to come, and one sibling's older mark could replace another's before either was used.
Declines had meanwhile moved into the account's backup.

**Fix.** Each sibling's latest mark is kept until its room and all messages that it names are there, or for ten minutes in touch with the network. Meanwhile it keeps those messages from notifying.

**Tests.** `a_mark_waits_for_its_room_and_for_the_messages_that_it_names`, and the case `paused_sibling_drops_notes`.
