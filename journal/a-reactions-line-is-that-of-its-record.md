# A reaction's line has the id of the record that holds

**Found by** a tester, a model (`irc_deletion_leaves_renewed_reaction`).

**How it showed.** A reaction was taken back and given again during a cut. Its line in IRC quoted the message, and was never redacted with that.

**Cause.** One answer had both records, and the line got the id of the first. A deletion names only those that give a reaction.

**Fix.** The line takes the id of the record that holds.

**Tests.** The script, which failed before.
