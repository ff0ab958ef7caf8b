# `AFTER` skipped a late message once disks had been replaced

**Found by** a tester of the clients.

**How it showed.** Two stores were down while a message came, and then one that was stamped earlier. They caught up, and the other three got new disks in turn. `AFTER` the first then lacked the second.

**Cause.** A recent copy is dated by when it is made, and a catch-up goes in the order of keys. New disks inherited those dates, by which the late message had come first.

**Fix.** If no keeper still has the named message from its publisher, it is taken to have come as early as its copies allow: 16 s before them.

**Test.** `what_came_late_is_given_though_only_copies…`.

**Cost.** Such a reader gets those 16 s again.

**What is left.** A copy of a recent copy can be dated later still, so this may not reach back far enough if every holder is replaced within seconds of getting it. That has not been seen.
