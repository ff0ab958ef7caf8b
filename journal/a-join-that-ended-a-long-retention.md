# A join deleted messages that a long retention should have kept

**Found by** a tester of the core, with no fault.

**How it showed.** Two of three stores asked for 90 days. A fourth joined, also with 90. For half a second all went by 30 days, and deleted every older message from every disk.

**Cause.** A fellow that had never been heard counted as asking for 30 days. That is the safe guess for a short retention, and the unsafe one for a long.

**Fix.** It counts as asking for the longest that anybody does. Most have been heard by then, so that is never less than the true majority's. A store that is a fellow only while it hands over or votes
could tip a slim majority in the same way, by reading. So a retention above 30 days also falls only once it has been outvoted for 1/720 of its length.

**Tests.** `a_fellow_that_has_yet_to_be_heard_ends_no_long_retention`, `fellows_in_passing_end_no_long_retention…`.

**Cost.** One operator's long setting counts while nearly half of the fellows have never been heard. A retention of 90 days falls three hours late on a store that is not restarted.
