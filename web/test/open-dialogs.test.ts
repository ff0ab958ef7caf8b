// Open bugs in what the node tells the chat page of bans and invitations.

import assert from "node:assert/strict";
import { openBug } from "./open-bug.ts";
import { me, startNetwork } from "./rooms-page.ts";

const { pair, invited } = await startNetwork();

openBug("one who is unbanned from a private room is no longer told of a ban", async (t) => {
  const { ada, bob, room } = await pair(t, "private");
  await ada.api.call("remove", { room, who: bob.id, ban: true });
  await bob.page.getByText("You have been banned").waitFor();
  await ada.api.call("unban", { room, who: bob.id });
  return async () => assert(!(await me(bob.api)).rooms[0]?.banned);
});

openBug("a withdrawn invitation is no longer listed", async (t) => {
  const { ada, bob, room } = await invited(t);
  await ada.api.call("remove", { room, who: bob.id });
  return async () => assert.deepEqual((await me(bob.api)).invitations, []);
});
