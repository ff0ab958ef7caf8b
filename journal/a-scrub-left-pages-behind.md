# A kill during a scrub stopped all rooms

**Found by** a model tester (`kill_during_scrub_spoils_accounts`). The scrub of erased keys had brought it.

**Cause.** SQLite commits a `VACUUM` by removing its journal, and cuts the file afterwards. A kill in between leaves old pages at its end. The next start took those for 0.4.0's lines, and refused the file for their checksum.

**Fix.** A tail is not lines if none was ever synced, it is whole pages, and it does not begin with a line. The scrub has not been noted by then, so it runs again and cuts the file.

**Tests.** The case, and `old_pages_that_a_crash_has_left…`.

**Cost.** A damaged first line of 0.4.0 that was never synced passes unseen, if the tail happens to be whole pages.
