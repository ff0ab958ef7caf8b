# A store acknowledges nothing into a file that has lost its name

**Found by** a tester, a model, following the manual.

**How it showed.** For 8 s after the newest segment was moved away, 74 receipts named a store that lacked the message.

**Cause.** The open descriptor still took writes, and only the scrub looked at names.

**Fix.** A sync fails if the name is gone. The manual also says to stop the node first.

**Tests.** `moved_segment_takes_publishes`.

**Cost.** One `access` for each sync.

**A second tester, a model, broke the first fix.** A copy or a link in the segment's place kept the name (`swapped_segment_takes_publishes`). A sync now compares the inodes, for two `stat`s, and the next write opens the new file if that is as long.
