# `AFTER` skipped a late message once disks had been replaced

**Found by** a tester of the clients.

**How it showed.** Two stores were down while a message came, and then one that was stamped earlier. They caught up, and the other three got new disks in turn. `AFTER` the first then lacked the second.

**Cause.** A recent copy is dated by when it is made, and a catch-up goes in the order of keys. New disks inherited those dates, by which the late message had come first.

**Fix.** If no keeper still has the named message from its publisher, it is taken to have come as early as its copies allow: 16 s before them.

**Test.** `what_came_late_is_given_though_only_copies…`.

**Cost.** Such a reader gets those 16 s again.

## One that a cut-off keeper had shown

A tester of the streams' fixes named a message that only a cut-off store held. No keeper that answered had it, so nothing was late. After the heal its copies were dated by the heal, so 16 s were too few.

Where no keeper has a named id from its publisher, the reader now also gets what arrived from 5 s before its stamp (`a_message_that_only_a_cut_off_keeper…`).
That costs repeats, and perhaps `LATE_MESSAGES`, for an id that never was stored or has a slow stamp. It rests on the sender's clock, so such a reader [is also warned](a-named-message-that-too-few-saw.md).
