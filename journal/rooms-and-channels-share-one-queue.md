# A room's unsent messages keep the rules of a channel's

**First found by** the tester `pages`, a model (N93, N94, N97, N107).

**How it showed.** A sign-out in another tab discarded a room's message without asking. A reload posted one that had been refused. Two tabs lost their order, and a failure in a room that was not open showed nowhere.

**Cause.** Rooms had a queue of their own, for each tab, which saved no verdict.

**Fix.** Both kinds now extend one `Sender`, which has the saved queue, the taking over and the verdicts, and they share their rows and their badge. Only the way of storing differs. A room's retry is the same message only under the same name, so a doubtful one becomes *Unconfirmed* after a renaming. What a draft answers is saved beside the draft.

**Tests.** `web/test/room-unsent.test.ts`.

**Cost and limits.** A message now outlasts its tab, and the next tab sends it however late. A renaming that the page has yet to hear of can still double a retry. A file as a reply was [mended later](a-file-can-be-a-reply.md).
