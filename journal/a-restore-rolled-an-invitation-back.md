# The documented restore rolled an invitation back

**Found by** a model tester. With the invitation beside the config, `backup` copied it, and the restore moved its [notes of uses](an-invitation-keeps-notes-of-its-uses.md) away. The next store got a used serial, and an invitee could not be revoked.

| option | verdict |
|---|---|
| Back the notes up too. | They would be as old as the invitation, and hide that. |
| Keep them in the user's home folder as well. | It fails in silence under `sudo`, in a container and on another machine. |
| Skip some serials when the notes are missing. | An invitation for eight nodes has none to spare, and the invitee still cannot be revoked. |
| **Refuse an invitation that was used and has no notes.** | Kept. The refusal names the folder. |

`join --index` and `invite --config` go on with a warning, since they are the manual's steps for notes that are lost.

**Tests.** `restore_rolls_back_the_invitation`, `a_used_invitation_gives_out_no_serial…`. That script and `restored_invitation_joins_on_own_serial` (K41) now accept a refusal that names the remedy.

**Left of K41.** A copy from before the first use is the same bytes as a new invitation. With the notes lost, nothing anywhere records an invitee who has run no store. Neither can be told offline.

**Cost.** An invitation that was last used by 0.4.0, or moved without its folder, needs one `mkdir`.
