// Only what has been on the screen counts as read, in a room and in a channel.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Rooms } from "ledgerpost-web";
import type { Page } from "playwright-core";
import { PHONE } from "./browser.ts";
import { composer, join, reaches } from "./chat-page.ts";
import { eventually, numbered } from "./cluster.ts";
import { choose, dialog, input, press, shows, startNetwork } from "./rooms-page.ts";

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

test("a channel's message that comes by a late retry is seen or counted", async (t) => {
  const { page } = await person(t, store, "Ada");
  await join(page, "held up");
  await reaches(page, "Live");
  const firstTry = { sent_at: Date.now() * 1000 - 1e6, salt: 1 };
  for (const text of numbered(45)) await near.publish("held up", text);
  await shows(page, numbered(45));
  await far.publish("held up", "late", { savedStamp: () => firstTry });
  await row(page, "late").waitFor();
  await eventually(async () =>
    assert((await isInView(page, "late")) || (await page.locator("nav .badge").isVisible())),
  );
});

test("what came to a hidden tab stays unread until it is on the screen", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await ada.page.getByText("No messages yet").waitFor();
  await setHidden(ada.page, true);
  await sendAll(bob.api, room, numbered(80));
  await row(ada.page, "message 79").waitFor();
  await eventually(async () => assert.equal(await unread(ada.api), 80));
  await setHidden(ada.page, false);
  await eventually(async () => assert.notEqual(await unread(ada.api), 80));
  // The page moves its mark once a second.
  await sleep(2500);
  const left = (await unread(ada.api)) ?? 0;
  assert.notEqual(left, 0);
  for (const read of [0, 79 - left]) assert(await isInView(ada.page, `message ${read}`), `${read}`);
});

test("a hidden tab's title counts a mention", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await setHidden(ada.page, true);
  // A hidden tab gets no more frames.
  await ada.page.evaluate(`new Promise((drawn) => {
    requestAnimationFrame(drawn);
    window.requestAnimationFrame = () => 0;
  })`);
  await sendAll(bob.api, room, ["ask @Ada"]);
  await eventually(async () => assert.equal((await ada.api.call("me", {})).rooms[0]?.mentions, 1));
  await eventually(async () => assert.equal(await ada.page.title(), "(1) Ledgerpost"));
});

test("what is read while the node is cut off counts as read", async (t) => {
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
  await eventually(async () => assert.equal(await unread(ada.api), 3));
});

test("a message that a phone's menu covers gets a badge", async (t) => {
  const { ada, bob, room } = await pair(t, "public", PHONE);
  await ada.page.getByText("No messages yet").waitFor();
  await ada.page.locator(".menu").click();
  await sendAll(bob.api, room, ["covered"]);
  await shows(ada.page, ["covered"]);
  await eventually(async () => assert.equal(await ada.page.locator(".rooms .badge").count(), 1));
});

test("a channel is still at its end after a visit to a room", async (t) => {
  const { page } = (await pair(t, "public")).ada;
  for (const text of numbered(45)) await near.publish("long", text);
  await join(page, "long");
  await shows(page, numbered(45));
  await eventually(async () => assert(await isInView(page, "message 44")));
  await choose(page, "Garden");
  await page.getByRole("heading", { name: "Garden" }).waitFor();
  await choose(page, "long");
  await row(page, "message 44").waitFor();
  await eventually(async () => assert(await isInView(page, "message 44")));
});

test("Page Up scrolls a room", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await sendAll(bob.api, room, numbered(45));
  await eventually(async () => assert(await isInView(ada.page, "message 44")));
  await composer(ada.page).press("PageUp");
  await eventually(async () => assert(!(await isInView(ada.page, "message 44"))));
});

test("a search result leaves unread what lies before it, until the reader skips that", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await join(ada.page, "lobby");
  await sendAll(bob.api, room, ["ask @Ada", ...numbered(79), "needle"]);
  await ada.page.locator("nav").getByLabel("81 unread").waitFor();
  await choose(ada.page, "Search");
  await input(ada.page, "Words, or a link to a message").fill("needle");
  await press(ada.page, "Search");
  await dialog(ada.page).getByRole("button", { name: "Garden" }).click();
  await ada.page.getByRole("button", { name: "81 new ↑" }).click();
  await eventually(async () => assert(await isInView(ada.page, "ask @Ada")));
  await eventually(async () => assert.notEqual(await unread(ada.api), 81));
  assert.notEqual(await unread(ada.api), 0);
  await ada.page.keyboard.press("Escape");
  await eventually(async () => assert.equal(await unread(ada.api), 0));
});

test("a room whose node is cut off scrolls back through all that the node has", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await join(ada.page, "lobby");
  await sendAll(bob.api, room, numbered(70));
  await eventually(async () => assert.equal(await unread(ada.api), 70));
  await ada.api.call("mark_read", { room });
  await ada.page.locator(".rooms .badge").waitFor({ state: "detached" });
  await cluster.partition(relay, async () => {
    await eventually(() => assert.rejects(ada.api.call("messages", { room })));
    await choose(ada.page, "Garden");
    await shows(ada.page, numbered(50, 20));
    await ada.page.locator(".scroller").evaluate((it) => it.scrollTo(0, 0));
    await shows(ada.page, numbered(70));
    await sendAll(bob.api, room, numbered(1, 70));
  });
  await ada.page.getByText("may be out of date").waitFor({ state: "detached" });
  await shows(ada.page, numbered(71));
});

test("what came to a channel in a hidden tab stays unread, across a reload, until it is skipped", async (t) => {
  const { page } = await person(t, store, "Ada");
  await join(page, "hidden");
  await reaches(page, "Live");
  await setHidden(page, true);
  for (const text of numbered(45)) await near.publish("hidden", text);
  await page.locator("nav").getByLabel("45 unread").waitFor();
  await setHidden(page, false);
  const rest = await page.locator("nav .badge").textContent();
  assert(Number(rest) < 45);
  await page.reload();
  await page.getByRole("button", { name: `${rest} new ↑` }).waitFor();
  await page.keyboard.press("Escape");
  await page.locator("nav .badge").waitFor({ state: "detached" });
});

test("a channel's message that a phone's menu covers gets a badge", async (t) => {
  const { page } = await person(t, store, "Ada", PHONE);
  await join(page, "covered");
  await reaches(page, "Live");
  await page.locator(".menu").click();
  await near.publish("covered", "hello");
  await page.locator("nav").getByLabel("1 unread").waitFor();
  await page.locator(".menu").click();
  await page.locator("nav .badge").waitFor({ state: "detached" });
});

test("a channel keeps its badge across a reload while its node is cut off", async (t) => {
  const { page } = await person(t, relay, "Ada");
  await join(page, "kept");
  await reaches(page, "Live");
  await join(page, "lobby");
  for (const text of numbered(3)) await near.publish("kept", text);
  const badge = page.locator("nav").getByLabel("3 unread");
  await badge.waitFor();
  await cluster.partition(relay, async () => {
    await page.reload();
    await badge.waitFor();
  });
});
