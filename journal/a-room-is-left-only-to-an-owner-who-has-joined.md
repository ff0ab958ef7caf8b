# A room is left only to an owner who has joined

**First found by** the tester `pages`, a model.

**How it showed.** The last owner made an owner of somebody who had declined her invitation, and left. Nobody could then manage the room. Separately, a ban listed an invitation that had come while its target was a member.

**Cause.** Any holder of an owner's grant counted as another owner. An invitation was listed for anybody who was not in its room.

**Fix.** The other owner must have joined. An invitation is not listed for one who is surely banned.

**Tests.** `web/test/dialogs.test.ts`.

**Cost and limits.** In a private room a banned person cannot tell whether the ban was lifted, so an invitation is still listed there. It is also listed after a plain removal or an unban.
