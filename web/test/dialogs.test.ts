// The chat page's dialogs about rooms and accounts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "./cluster.ts";
import {
  choose,
  closed,
  connect,
  dialog,
  input,
  invitationOf,
  me,
  press,
  say,
  shows,
  startNetwork,
} from "./rooms-page.ts";

const { cluster, relay, store, person, pair, invited } = await startNetwork();

test("an import asks before it replaces an account that has a waiting request", async (t) => {
  const [ada, bob] = [await person(t, relay, "Ada"), await person(t, store, "Bob")];
  await ada.api.call("direct", { who: bob.id });
  await invitationOf(bob.api);
  const other = await connect(t, await cluster.addUser(relay, { name: "other" }));
  await choose(bob.page, "Your account");
  await press(bob.page, "Move to another node");
  await input(bob.page, "An exported account").fill((await other.call("export", {})).account);
  // A question would be dismissed.
  await press(bob.page, "Import");
  await bob.page.locator("dialog[aria-busy]").waitFor({ state: "detached" });
  await eventually(async () => assert.equal((await me(bob.api)).account, bob.id));
});

test("renaming a room keeps a description that was saved meanwhile", async (t) => {
  const { ada, room } = await pair(t, "public");
  await ada.page.getByRole("button", { name: "Room", exact: true }).click();
  await input(ada.page, "Name").fill("Orchard");
  await ada.api.call("describe", { room, description: "Apples" });
  await press(ada.page, "Save");
  await closed(ada.page);
  await ada.page.getByRole("heading", { name: "Orchard" }).waitFor();
  await eventually(async () => assert.equal((await me(ada.api)).rooms[0]?.description, "Apples"));
});

test("a banned sender's dialog offers to unban", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await say(bob.page, "abuse");
  await shows(ada.page, ["abuse"]);
  await ada.api.call("remove", { room, who: bob.id, ban: true });
  await ada.page.locator("main").getByRole("button", { name: "Bob" }).click();
  await dialog(ada.page).waitFor();
  await eventually(async () => assert(await dialog(ada.page).getByText("Unban").isVisible()));
});

test("a refused search leaves no earlier results", async (t) => {
  const { page } = (await pair(t, "public")).ada;
  await say(page, "apples");
  await shows(page, ["apples"]);
  await choose(page, "Search");
  const words = input(page, "Words, or a link to a message");
  await words.fill("apples");
  await press(page, "Search");
  await dialog(page).locator(".text").waitFor();
  await words.fill("pears ".repeat(1000));
  await press(page, "Search");
  await dialog(page).locator("[role=alert]:not(:empty)").waitFor();
  await eventually(async () => assert.equal(await dialog(page).locator(".text").count(), 0));
});

test("a ban brings up no invitation that came to a member", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await ada.api.call("invite", { room, who: bob.id });
  // This request follows it through his inbox.
  await ada.api.call("direct", { who: bob.id });
  await invitationOf(bob.api);
  await ada.api.call("remove", { room, who: bob.id, ban: true });
  await bob.page.getByText("You have been banned").waitFor();
  await eventually(async () =>
    assert(!(await me(bob.api)).invitations.some((it) => it.room === room)),
  );
});

test("the last owner cannot leave a room to one who declined", async (t) => {
  const { ada, bob, room, invitation } = await invited(t);
  const cy = await person(t, store, "Cy");
  await cy.api.call("join", await ada.api.call("link", { room }));
  await bob.api.call("decline", { invitation });
  const left = ada.api
    .call("set_role", { room, who: bob.id, role: "owner" })
    .then(() => ada.api.call("leave", { room }));
  await assert.rejects(left, { code: "invalid" });
});

test("one who is unbanned from a private room is no longer told of a ban", async (t) => {
  const { ada, bob, room } = await pair(t, "private");
  await ada.api.call("remove", { room, who: bob.id, ban: true });
  await bob.page.getByText("You have been banned").waitFor();
  await ada.api.call("unban", { room, who: bob.id });
  await eventually(async () => assert(!(await me(bob.api)).rooms[0]?.banned));
  await bob.page.getByText("You have been banned").waitFor({ state: "hidden" });
});

test("a withdrawn invitation is no longer listed", async (t) => {
  const { ada, bob, room } = await invited(t);
  await ada.api.call("remove", { room, who: bob.id });
  await eventually(async () => assert.deepEqual((await me(bob.api)).invitations, []));
});

test("a level that the network lacks is told of, and stays chosen", async (t) => {
  const { ada } = await pair(t, "public");
  await ada.page.getByRole("button", { name: "Room", exact: true }).click();
  const level = dialog(ada.page).getByLabel("Notify me of");
  await cluster.partition(relay, async () => {
    await eventually(async () => assert.ok((await me(ada.api)).rooms[0]?.held_up));
    await level.selectOption("All messages");
    await dialog(ada.page).getByText("holds on this node").waitFor();
    await ada.page.locator("dialog[aria-busy]").waitFor({ state: "detached" });
    assert.equal(await level.inputValue(), "all");
  });
});
