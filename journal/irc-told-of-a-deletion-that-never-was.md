# IRC told of a deletion that never was

**Found by** a tester, a model.

**How it showed.** A node was cut off for 5 s while the other person accepted a request for direct messages and answered. 12 of 24 clients then got "Messages deleted in your talk" before her line.

**Cause.** A message that is hidden as it comes is told of as deleted if an earlier run may have shown it from a timeline that has lost it since. That took in all that was dated up to 15 minutes after the start, for the sake of fast clocks. Her message was hidden only because it had overtaken her node's credential.
The tester blamed the time 0 of a direct room's join. That only spares the restart: any room that was joined before the start did the same.

**Fix.** What an earlier run had comes with the room's first read, so the margin ends with that read. Later, only a message that is dated before the start is told of.
Telling "hidden by a verdict" from "hidden for want of a record" was the first idea, and cannot be done: a post does not say whether it follows its author's leave and a new invitation, or was voided by that leave.

**Tests.** `a_message_that_overtakes_its_authors_entrance_is_not_told_of_as_deleted`, and `irc_tells_of_a_deletion_that_never_was`.

**What it leaves.** The notice can still come if the message overtakes the record within the first read itself, or if its sender's clock is behind by more than the node has run.
And one case is no longer told of: a message that lay on one store only, which a lost timeline had shown, which was deleted before the node read it again, and whose sender's clock dated it after the restart.
