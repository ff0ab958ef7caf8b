# A restored invitation gave serials out again

**Found by** models that tested [the first fix](an-invitation-counts-what-was-given.md).

| case | cause | fix |
|---|---|---|
| `restored_invitation_forgets_own_stores`: an invitee got the serial of its inviter's running store. | Only invitees were recalled from the directory. | The operator's own stores are too. |
| `restored_invitation_reuses_serials --unused`: two invitees shared serials, if the first had not yet run a store. | Only the overwritten file knew of that one. | Each `invite` and `join` leaves a note in a folder beside the invitation, and every reading adds those. |

Each note is a file with a random name, so copying an older folder over this one removes none. One more file, rewritten at each use, would have gone back with it.

**Tests.** The two scripts, and `an_invitation_that_is_restored_in_place_knows_all_later_invitees`. Those that test the recall from the directory now delete the notes, or they would pass without it.

**Cost.** A folder `NAME.json.uses`, with a small file for each use. The invitation's format is the same.

**What is left.** If the notes are lost too, nothing anywhere records an invitee who has run no store (`--unused --new-machine`). Random serials would hide that for a founder, but an invitation for eight nodes has none to spare.
