# A stranger's request goes to a spare only within its part of the budget

**Found by** a tester, a model, in an earlier fix.

**How it showed.** One key's burst of 14 long reads had an honest stranger's streams refused.

**Cause.** The budget was checked as a request came in. Its copies to spares were charged later, unchecked, and overdrew what all strangers share.

**Fix.** Each copy beyond those that were let in is checked too.

**Tests.** `one_stranger_overdraws_all`: none of 20 streams is refused.

**Cost.** A stranger at its limit gets no spare, so its request is refused if a keeper is down.
