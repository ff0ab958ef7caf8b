# An invitation counts what was really given

**Found by** a model that tested the operator's tools.

| case | cause | fix | test |
|---|---|---|---|
| `failed_invite_spends_allowance`: an `invite` onto a full disk used up the name and the serials. | The inviter's file was saved before the new one was tried. | The new file is written first under a hidden name, and gets its own once it is counted. | `an_invitation_that_cannot_be_written_uses_nothing_up` |
| `restored_invitation_reuses_serials`: after a restore, the next invitee got a running store's serials, and that store's operator could not be revoked. | Only the file knew what was given. | `invite` and `revoke` take the invitees in the node's directory too. | `a_restored_invitation_knows_later_invitees_by_their_stores` |

The invitee's name was only in the lost file, so the second case now revokes by the name that the error offers.

**What is left.** An invitee who has never run a store has no record anywhere. That is the case's `--unused`.

**What a tester of this fix found.** Two calls at once with one `--out` overwrote an invitation (`invite_loses_its_file`). The last step now replaces no file. A call that fails there has still spent its name and serials.
