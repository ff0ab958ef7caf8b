# A revoked node's copies hid edits from newcomers (N86)

**Found by** a tester, a model.

**How it showed.** A newcomer was shown a text that had been edited away, after the node that had carried the edit was revoked.

**Cause.** Newcomers drop what a revoked node carries for others. Members' nodes still dated the edit by that copy, and so did not carry it again in time.

**Fix.** Once a node finds one of a room's nodes revoked, it relies on no earlier copy of an edit or reaction that its message outlives, and carries those again.

**Tests.** `revoked_carrier_hides_edits`.

**Cost.** Those are carried once more at each revocation, and at each start for about a retention after it. To store each copy's carrier would spare that, and take a migration.
