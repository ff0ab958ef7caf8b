# Approval missed some who had been there, or had been let in

**Found by** testers, which are models, in four forms. A pass was given only to those whom the room needed one for at that moment.

| how it showed | cause | fix |
|---|---|---|
| What a member wrote between two removals was folded as `approval` began, and `approve` did not unfold it. So were the messages of one who was removed, came back and left | A message needs the pass for just the removals that it knew of. Passes were given for none and for all, and the latter only to a member | One is given for each stay that a presence shows, and a leave's presence now names its stay. Readers also take the pass for all removals as one for the earlier stays |
| One who was promoted without `approve` was folded and refused after a leave | A grant stood in for a pass, and a leave ends it | A role comes with a pass, and so does the start of `approval` for all who have one. For what is stored already, readers count a grant that only a leave has ended |
| An owner's invitation got `403`, since the entry was closed after it | It gave a pass only if the guest awaited one | A moderator's invitation to a public room always gives one |
| A member whose node was off for two retentions got `403` on his return | Only his own node renews his presence, so the room had forgotten him when `approval` began | While the entry is open, a moderator's node approves members whose presences are about to expire |

For the last, two other ways were weighed and not built. The member could say when he came, but so could any spammer. Or each node could remember those who have faded, but a moderator's new node would not know them. A pass is in the log, lasts, and is no new format.

**Tests.** `approval_covers_every_stay_of_those_who_were_there`, `one_who_is_given_a_role_stays_approved_until_a_removal`, `a_moderators_invitation_holds_under_a_later_rule_and_a_members_does_not` and `a_member_whose_presence_has_expired_is_approved_unless_he_was_waiting`. The cases are `approval_leaves_earlier_stays_folded`, `former_moderator_is_not_approved`, `invited_guest_is_refused_by_later_rule` and `approval_silences_members_who_were_away`.

**Cost.** A moderator's invitation to a public room now writes a record to its log. Each member who fades costs the log 16 bytes for good, in about seven batches a retention at most.
Nodes of 0.5.0 lack the readers' two rules, and may fold what newer ones show until they are upgraded.

**What it leaves.** One who fades from a public room that is no community yet, or while no moderator's node is on, awaits approval on his return.
