// Open bugs in signing up, and in the chat page's dialogs about rooms and accounts.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { Rooms } from "ledgerpost-web";
import type { Page } from "playwright-core";
import { visit } from "./browser.ts";
import { composer, join, reaches } from "./chat-page.ts";
import { eventually } from "./cluster.ts";
import { openBug } from "./open-bug.ts";
import {
  choose,
  closed,
  connect,
  dialog,
  input,
  press,
  say,
  shows,
  startNetwork,
} from "./rooms-page.ts";

const { cluster, relay, store, person, pair } = await startNetwork();

const me = (api: Rooms) => api.call("me", {});
const invitationOf = (api: Rooms) =>
  eventually(async () => (await me(api)).invitations[0]?.id ?? assert.fail("none has come"));

async function signUpLink(t: TestContext) {
  const { code } = await (await connect(t, store)).call("sign_up_link", {});
  return `${store.url}/#signup=${code}`;
}

async function signUp(page: Page, name: string) {
  await page.getByLabel("Your name").fill(name);
  await page.getByRole("button", { name: "Sign up" }).click();
}

/** Ada has invited Bob to a private room. */
async function invited(t: TestContext) {
  const [ada, bob] = [await person(t, relay, "Ada"), await person(t, store, "Bob")];
  const { room } = await ada.api.call("create", { name: "Garden", kind: "private" });
  await ada.api.call("invite", { room, who: bob.id });
  return { ada, bob, room, invitation: await invitationOf(bob.api) };
}

openBug("a reload before the token is kept does not lose the new account", async (t) => {
  const page = await visit(t, await signUpLink(t));
  await signUp(page, "Zoë");
  await page.getByText("Keep this token").waitFor();
  await page.reload();
  return async () => assert(await page.getByLabel("Your token").or(composer(page)).isVisible());
});

openBug("a fresh sign-up link works in the tab of a used one", async (t) => {
  const used = await signUpLink(t);
  const first = await visit(t, used);
  await signUp(first, "First");
  await first.getByText("Keep this token").waitFor();
  const page = await visit(t, used);
  await signUp(page, "Late");
  await page.getByText("used up").waitFor();
  await page.goto(await signUpLink(t));
  await signUp(page, "Late");
  return async () => assert(await page.getByText("Keep this token").isVisible());
});

openBug("after a sign-up a new tab is not an earlier user's", async (t) => {
  const page = await visit(t, store.url);
  await page.getByLabel("Token").fill((await cluster.addUser(store, { name: "earlier" })).token);
  await page.getByLabel("Remember").check();
  await page.getByRole("button", { name: "Sign in" }).click();
  await reaches(page, "Live");
  await page.goto("about:blank");
  await page.goto(await signUpLink(t));
  await signUp(page, "Guest");
  await page.getByRole("button", { name: "Continue" }).click();
  await reaches(page, "Live");
  const tab = await page.context().newPage();
  await tab.goto(store.url);
  await tab.getByLabel("Token").or(composer(tab)).waitFor();
  return async () => assert.equal(await tab.locator("footer").getByText("earlier").count(), 0);
});

openBug("a tab that is closed leaves no channel's name in the browser", async (t) => {
  const { page } = await person(t, store, "Ada");
  await join(page, "a-private-channel");
  const next = await page.context().newPage();
  await next.goto(store.url);
  await next.getByLabel("Token").waitFor();
  await page.close();
  return async () =>
    assert(!/private/.test(await next.evaluate(() => JSON.stringify(localStorage))));
});

openBug("an import asks before it replaces an account that has a waiting request", async (t) => {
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
  return async () => assert.equal((await me(bob.api)).account, bob.id);
});

openBug("renaming a room keeps a description that was saved meanwhile", async (t) => {
  const { ada, room } = await pair(t, "public");
  await ada.page.getByRole("button", { name: "Room", exact: true }).click();
  await input(ada.page, "Name").fill("Orchard");
  await ada.api.call("describe", { room, description: "Apples" });
  await press(ada.page, "Save");
  await closed(ada.page);
  await ada.page.getByRole("heading", { name: "Orchard" }).waitFor();
  return async () => assert.equal((await me(ada.api)).rooms[0]?.description, "Apples");
});

openBug("one who is unbanned from a private room is no longer told of a ban", async (t) => {
  const { ada, bob, room } = await pair(t, "private");
  await ada.api.call("remove", { room, who: bob.id, ban: true });
  await bob.page.getByText("You have been banned").waitFor();
  await ada.api.call("unban", { room, who: bob.id });
  return async () => assert(!(await me(bob.api)).rooms[0]?.banned);
});

openBug("a banned sender's dialog offers to unban", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await say(bob.page, "abuse");
  await shows(ada.page, ["abuse"]);
  await ada.api.call("remove", { room, who: bob.id, ban: true });
  await ada.page.locator("main").getByRole("button", { name: "Bob" }).click();
  await dialog(ada.page).waitFor();
  return async () => assert(await dialog(ada.page).getByText("Unban").isVisible());
});

openBug("a refused search leaves no earlier results", async (t) => {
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
  return async () => assert.equal(await dialog(page).locator(".text").count(), 0);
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
