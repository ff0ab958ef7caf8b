// Open bugs in what the node tells the chat page of bans and invitations.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { openBug } from "./open-bug.ts";
import { invitationOf, me, startNetwork } from "./rooms-page.ts";

const { relay, store, person, pair } = await startNetwork();

/** Ada has invited Bob to a private room. */
async function invited(t: TestContext) {
  const [ada, bob] = [await person(t, relay, "Ada"), await person(t, store, "Bob")];
  const { room } = await ada.api.call("create", { name: "Garden", kind: "private" });
  await ada.api.call("invite", { room, who: bob.id });
  return { ada, bob, room, invitation: await invitationOf(bob.api) };
}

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

openBug("a ban brings up no invitation that came to a member", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await ada.api.call("invite", { room, who: bob.id });
  // This request follows it through his inbox.
  await ada.api.call("direct", { who: bob.id });
  await invitationOf(bob.api);
  await ada.api.call("remove", { room, who: bob.id, ban: true });
  await bob.page.getByText("You have been banned").waitFor();
  return async () => assert(!(await me(bob.api)).invitations.some((it) => it.room === room));
});

openBug("the last owner cannot leave a room to one who declined", async (t) => {
  const { ada, bob, room, invitation } = await invited(t);
  const cy = await person(t, store, "Cy");
  await cy.api.call("join", await ada.api.call("link", { room }));
  await bob.api.call("decline", { invitation });
  const left = ada.api
    .call("set_role", { room, who: bob.id, role: "owner" })
    .then(() => ada.api.call("leave", { room }));
  return () => assert.rejects(left);
});
