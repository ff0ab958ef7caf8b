// Open bugs in what the chat page shows, and in what it counts as read.

import assert from "node:assert/strict";
import type { Rooms } from "ledgerpost-web";
import type { Page } from "playwright-core";
import { PHONE } from "./browser.ts";
import { composer, join, reaches } from "./chat-page.ts";
import { eventually, numbered } from "./cluster.ts";
import { openBug } from "./open-bug.ts";
import { choose, shows, startNetwork } from "./rooms-page.ts";

const { cluster, relay, store, person, pair } = await startNetwork();
const [near, far] = [await cluster.connect(store), await cluster.connect(relay)];

const unread = async (api: Rooms) => (await api.call("me", {})).rooms[0]?.unread;
const row = (page: Page, text: string) => page.locator("main").getByText(text, { exact: true });

async function sendAll(api: Rooms, room: string, texts: string[]) {
  for (const text of texts) await eventually(() => api.call("send", { room, text, key: text }));
}

async function isInView(page: Page, text: string) {
  const box = await row(page, text).boundingBox();
  const view = await page.locator(".scroller").boundingBox();
  return !!box && !!view && box.y >= view.y && box.y < view.y + view.height;
}

/** A headless browser hides no tab. */
const setHidden = (page: Page, isHidden: boolean) =>
  page.evaluate(`Object.defineProperty(document, "hidden", { value: ${isHidden}, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
    new Promise((drawn) => requestAnimationFrame(drawn));`);

openBug("a channel's message that comes by a late retry is seen or counted", async (t) => {
  const { page } = await person(t, store, "Ada");
  await join(page, "held up");
  await reaches(page, "Live");
  const firstTry = { sent_at: Date.now() * 1000 - 1e6, salt: 1 };
  for (const text of numbered(45)) await near.publish("held up", text);
  await shows(page, numbered(45));
  await far.publish("held up", "late", { savedStamp: () => firstTry });
  await row(page, "late").waitFor();
  return async () =>
    assert((await isInView(page, "late")) || (await page.locator("nav .badge").isVisible()));
});

openBug("what came to a hidden tab stays unread until it is on the screen", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await ada.page.getByText("No messages yet").waitFor();
  await setHidden(ada.page, true);
  await sendAll(bob.api, room, numbered(80));
  await row(ada.page, "message 79").waitFor();
  await eventually(async () => assert.equal(await unread(ada.api), 80));
  await setHidden(ada.page, false);
  await eventually(async () => assert.notEqual(await unread(ada.api), 80));
  return async () => assert.notEqual(await unread(ada.api), 0);
});

openBug("a hidden tab's title counts a mention", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await setHidden(ada.page, true);
  // A hidden tab gets no more frames.
  await ada.page.evaluate(`new Promise((drawn) => {
    requestAnimationFrame(drawn);
    window.requestAnimationFrame = () => 0;
  })`);
  await sendAll(bob.api, room, ["ask @Ada"]);
  await eventually(async () => assert.equal((await ada.api.call("me", {})).rooms[0]?.mentions, 1));
  return async () => assert.equal(await ada.page.title(), "(1) Ledgerpost");
});

openBug("what is read while the node is cut off counts as read", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await join(ada.page, "lobby");
  await sendAll(bob.api, room, numbered(5));
  await ada.page.locator("nav").getByLabel("5 unread").waitFor();
  await cluster.partition(relay, async () => {
    await eventually(() => assert.rejects(ada.api.call("messages", { room })));
    await choose(ada.page, "Garden");
    await shows(ada.page, numbered(5));
    await sendAll(bob.api, room, numbered(3, 5));
    await join(ada.page, "lobby");
  });
  await eventually(async () =>
    assert.equal((await ada.api.call("messages", { room })).messages.length, 8),
  );
  return async () => assert.equal(await unread(ada.api), 3);
});

openBug("a message that a phone's menu covers gets a badge", async (t) => {
  const { ada, bob, room } = await pair(t, "public", PHONE);
  await ada.page.getByText("No messages yet").waitFor();
  await ada.page.locator(".menu").click();
  await sendAll(bob.api, room, ["covered"]);
  await shows(ada.page, ["covered"]);
  return async () => assert.equal(await ada.page.locator(".rooms .badge").count(), 1);
});

openBug("a channel is still at its end after a visit to a room", async (t) => {
  const { page } = (await pair(t, "public")).ada;
  for (const text of numbered(45)) await near.publish("long", text);
  await join(page, "long");
  await shows(page, numbered(45));
  await eventually(async () => assert(await isInView(page, "message 44")));
  await choose(page, "Garden");
  await page.getByRole("heading", { name: "Garden" }).waitFor();
  await choose(page, "long");
  await row(page, "message 44").waitFor();
  return async () => assert(await isInView(page, "message 44"));
});

openBug("Page Up scrolls a room", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await sendAll(bob.api, room, numbered(45));
  await eventually(async () => assert(await isInView(ada.page, "message 44")));
  await composer(ada.page).press("PageUp");
  return async () => assert(!(await isInView(ada.page, "message 44")));
});
