# An undo silenced old members (N83)

**Found by** a tester, a model.

**How it showed.** A moderator set `approval`, the owner set `closed`, and then removed him with `undo`. All old members got `403`, and their history was folded.

**Cause.** Residents were approved only as the entry ceased to be open, so the owner's rule leant on the moderator's approvals.

**Fix.** Whoever sets an entry other than `open` approves, in their own name, all members who may write by then.

**Tests.** `undo_silences_old_members`, `a_rule_of_entry_keeps_its_approvals…`.

**Cost.** Each moderator who sets the entry publishes 16 bytes for each member, once. A bad moderator's approvals outlast his `undo` if somebody sets the entry in between, so undo him first.
