// An organiser and her community use rooms from the chat page, on two nodes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertFitsWidth, PHONE, visit } from "./browser.ts";
import { composer, join, linkFor, reaches } from "./chat-page.ts";
import { eventually, numbered } from "./cluster.ts";
import {
  choose,
  closed,
  dialog,
  input,
  press,
  roomMenu,
  say,
  shows,
  startNetwork,
  stored,
} from "./rooms-page.ts";

const { cluster, relay, store, person, pair } = await startNetwork();

test("an organiser on a phone makes a private room, invites, deletes and bans", async (t) => {
  const [{ page }, bob] = [await person(t, relay, "Ada", PHONE), await person(t, store, "ボブ")];
  await choose(page, "Add a room");
  await input(page, "Name").fill("Garden");
  await assertFitsWidth(page);
  await press(page, "Create");
  await roomMenu(page, "Invite people");
  await input(page, "Account id").fill(bob.id);
  await press(page, "Invite");
  await page.getByText("Invited.").waitFor();
  await press(page, "Close");
  await say(page, "welcome");

  await choose(bob.page, /Garden.*invitation/);
  await press(bob.page, "Accept");
  await shows(bob.page, ["welcome"]);
  await say(bob.page, "her address");
  await say(bob.page, "more abuse");
  await shows(page, ["welcome", "her address", "more abuse"]);
  await assertFitsWidth(page);

  await page
    .locator("article", { hasText: "her address" })
    .getByRole("button", { name: "Actions" })
    .click();
  await press(page, "Delete");
  await press(page, "Delete");
  await shows(bob.page, ["welcome", "more abuse"]);
  await page.getByRole("button", { name: "ボブ" }).click();
  await input(page, "Ban them").check();
  await input(page, "Delete their messages").check();
  await press(page, "Remove from the room");
  await shows(page, ["welcome"]);
  await bob.page.getByText("You have been banned").waitFor();
  await say(page, "afterwards");
  await shows(page, ["welcome", "afterwards"]);
  assert.deepEqual([await stored(bob.page), await composer(bob.page).isVisible()], [[], false]);
});

test("a newcomer signs up by the operator's link, and joins by a room's link from another node", async (t) => {
  const { ada } = await pair(t, "private");
  await say(ada.page, "earlier");
  await roomMenu(ada.page, "Invite people");
  await press(ada.page, "Make a link");
  const roomLink = new URL(await input(ada.page, "Link").inputValue());

  const admin = await visit(t, linkFor(store));
  await choose(admin, "Your account");
  await press(admin, "Sign-up links");
  await press(admin, "Make a link");
  const link = await input(admin, "Sign-up link").inputValue();
  const page = await visit(t, `${link}&${roomLink.hash.slice(1)}`);
  await page.getByLabel("Your name").fill("Zoë");
  await page.getByRole("button", { name: "Sign up" }).click();
  await page.getByRole("button", { name: "Continue" }).click();
  await closed(page);
  await shows(page, ["earlier"]);
  await say(page, "hello");
  await ada.page.locator(".message .sender", { hasText: "Zoë" }).waitFor();

  const second = await visit(t, link);
  await second.getByLabel("Your name").fill("Late");
  await second.getByRole("button", { name: "Sign up" }).click();
  await second.getByText("used up").waitFor();
});

test("direct messages begin with a request, and ignoring hides a person", async (t) => {
  const { ada, bob } = await pair(t, "public");
  await say(ada.page, "in the room");
  await bob.page.getByRole("button", { name: "Ada", exact: true }).click();
  await press(bob.page, "Message");
  await bob.page.locator("h1", { hasText: "Ada" }).waitFor();
  await say(bob.page, "just for you");
  await choose(ada.page, /Bob.*request/);
  await press(ada.page, "Accept");
  await shows(ada.page, ["just for you"]);

  await ada.page.locator("main").getByRole("button", { name: "Bob" }).click();
  await press(ada.page, "Ignore");
  await shows(ada.page, []);
  await choose(ada.page, "Your account");
  await press(ada.page, "Stop ignoring");
  await shows(ada.page, ["just for you"]);
});

test("a reader of announcements can write once he is a moderator, and sees the room renamed", async (t) => {
  const { ada, bob } = await pair(t, "announcements");
  assert.equal(await composer(bob.page).isVisible(), false);
  await roomMenu(ada.page, "Members");
  await dialog(ada.page).getByRole("button", { name: "Bob" }).click();
  await press(ada.page, "Make moderator");
  await say(bob.page, "news");
  await shows(ada.page, ["news"]);

  const hostile = `<img src=x onerror=alert(1)>${"W".repeat(36)}`;
  await ada.page.getByRole("button", { name: "Room", exact: true }).click();
  await input(ada.page, "Name").fill(hostile);
  await press(ada.page, "Save");
  await bob.page.getByRole("heading", { name: hostile }).waitFor();
  bob.page.once("dialog", (question) => void question.accept());
  await roomMenu(bob.page, "Leave");
  await reaches(bob.page, "Live");
});

test("a second device has the user's rooms until it is revoked", async (t) => {
  const { ada } = await pair(t, "private");
  await say(ada.page, "from the laptop");
  await choose(ada.page, "Your account");
  await press(ada.page, "Devices");
  await input(ada.page, "Its name").fill("kiosk");
  await input(ada.page, "Read-only").check();
  await press(ada.page, "Add a device");
  const kiosk = await visit(t, await input(ada.page, "Open this on the device").inputValue());
  await choose(kiosk, "Garden");
  await shows(kiosk, ["from the laptop"]);
  assert.equal(await composer(kiosk).isVisible(), false);
  const tab = await kiosk.context().newPage();
  await tab.goto(relay.url);
  await shows(tab, ["from the laptop"]);
  await press(ada.page, "Revoke");
  for (const page of [kiosk, tab]) {
    await page.getByRole("alert").getByText("revoked").waitFor();
    assert.doesNotMatch(await page.content(), /from the laptop|Garden/);
  }
});

test("a thread opens and closes in a room that is no community", async (t) => {
  const { ada, bob, room } = await pair(t, "private");
  const root = await ada.api.call("send", { room, text: "question" });
  await ada.api.call("send", { room, text: "other" });
  await ada.api.call("send", { room, text: "answer", thread: root.id });
  await bob.page.getByRole("button", { name: "1 reply" }).click();
  await shows(bob.page, ["question", "answer"]);
  await say(bob.page, "thanks");
  await ada.page.getByRole("button", { name: "2 replies" }).waitFor();
  await bob.page.getByRole("button", { name: "Back to Garden" }).click();
  await shows(bob.page, ["question", "other", "answer", "thanks"]);
});

test("an exported account has its rooms on another node", async (t) => {
  const { ada, bob } = await pair(t, "private");
  await say(ada.page, "old node");
  await shows(bob.page, ["old node"]);
  const { page } = await person(t, store, "Nobody");
  for (const each of [ada.page, page]) {
    await choose(each, "Your account");
    await press(each, "Move to another node");
  }
  await press(ada.page, "Export");
  await input(page, "An exported account").fill(
    await input(ada.page, "Your exported account").inputValue(),
  );
  await press(page, "Import");
  await closed(page);
  await choose(page, "Garden");
  await shows(page, ["old node"]);
  await ada.page.getByText("Your account has moved").waitFor({ state: "attached" });
  await say(page, "new node");
  await shows(bob.page, ["old node", "new node"]);
  assert.deepEqual(await bob.page.locator(".message .sender").allTextContents(), ["Ada"]);
});

test("a message typed while the node is cut off outlasts a reload, and is stored once", async (t) => {
  const { ada, bob } = await pair(t, "private");
  await say(bob.page, "before");
  await shows(ada.page, ["before"]);
  await cluster.partition(relay, async () => {
    await ada.page.getByText("may be out of date").waitFor();
    await say(ada.page, "held up");
    await ada.page.getByText("Retrying.").waitFor();
    await ada.page.reload();
    await ada.page.getByText("may be out of date").waitFor();
    await shows(ada.page, ["before"]);
  });
  for (const { page } of [ada, bob]) await shows(page, ["before", "held up"]);
});

test("scrolling back loads a room's history, and a room that is not open is marked", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await join(ada.page, "lobby");
  for (const text of numbered(70))
    await eventually(() => bob.api.call("send", { room, text, key: text }));
  await ada.page.locator("nav").getByLabel("70 unread").waitFor();
  await ada.api.call("mark_read", { room });
  await ada.page.reload();
  await choose(ada.page, "Garden");
  await shows(ada.page, numbered(50, 20));
  await ada.page.locator(".scroller").evaluate((it) => it.scrollTo(0, 0));
  await shows(ada.page, numbered(70));
});
