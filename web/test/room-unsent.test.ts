// A room's unsent messages keep the rules of a channel's.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Endpoint } from "ledgerpost-web";
import type { Page, WebSocketRoute } from "playwright-core";
import {
  composer,
  findsUnsent,
  join,
  linkFor,
  savedUnsent,
  UNAVAILABLE,
  type Frame,
} from "./chat-page.ts";
import { eventually } from "./cluster.ts";
import { beginReply, choose, say, shows, startNetwork, stored } from "./rooms-page.ts";

const { pair } = await startNetwork();

/** Between two tries. */
const LONGEST_PAUSE_MS = 4000;

const hasStored = (page: Page, text: string) =>
  eventually(async () => assert((await stored(page)).includes(text), `no "${text}"`));

/** Holds the node's frames until `after`. A send that it refuses goes on too, if it `isStored`. */
function relay(
  socket: WebSocketRoute,
  refusesSends: () => boolean,
  { isStored = false, after }: { isStored?: boolean; after?: Promise<void> },
) {
  const server = socket.connectToServer();
  server.onMessage((text) => void Promise.resolve(after).then(() => socket.send(text)));
  socket.onMessage((text) => {
    const { type, tag } = JSON.parse(String(text)) as Frame;
    const isRefused = type === "send" && refusesSends();
    if (isRefused) socket.send(JSON.stringify({ tag, ...UNAVAILABLE }));
    if (!isRefused || isStored) server.send(text);
  });
}

/** Makes this tab's sends fail while `isDown` is set: on their way to the node, or back from it. */
async function outage(page: Page, { isStored = false } = {}) {
  const outage = { isDown: true };
  await page.routeWebSocket(/v1\/chat/, (socket) =>
    relay(socket, () => outage.isDown, { isStored }),
  );
  await reload(page);
  return outage;
}

/**
 * Breaks this tab's connection for rooms. Its next hangs, with the calls that wait for it, until that is mended.
 * Sends are refused in what is done `first`.
 */
async function cutLine(page: Page, first = async () => {}) {
  const sockets: WebSocketRoute[] = [];
  let [mended, mend]: [Promise<void> | undefined, () => void] = [undefined, () => {}];
  await page.routeWebSocket(/v1\/chat/, (socket) => {
    sockets.push(socket);
    relay(socket, () => !mended, { after: mended });
  });
  await reload(page);
  await first();
  mended = new Promise((resolve) => (mend = resolve));
  await Promise.all(sockets.splice(0).map((it) => it.close()));
  await eventually(() => assert.notEqual(sockets.length, 0));
  return { mend };
}

async function reload(page: Page) {
  await page.reload();
  await page.getByRole("heading", { name: "Garden" }).waitFor();
}

async function secondTab({ page, user }: { page: Page; user: Endpoint }) {
  const tab = await page.context().newPage();
  await tab.goto(linkFor(user));
  await choose(tab, "Garden");
  await tab.getByRole("heading", { name: "Garden" }).waitFor();
  return tab;
}

test("a sign-out asks before it discards another tab's message to a room", async (t) => {
  const { ada } = await pair(t, "public");
  const other = await secondTab(ada);
  await outage(ada.page);
  await say(ada.page, "kept here");
  await ada.page.getByText("Retrying.").waitFor();
  assert.equal((await savedUnsent(ada.page)).length, 1);
  assert.doesNotMatch(await ada.page.evaluate(() => JSON.stringify(localStorage)), /kept here/);
  let question = "";
  other.once("dialog", (dialog) => void ((question = dialog.message()), dialog.accept()));
  await other.getByRole("button", { name: "Sign out" }).click();
  await other.getByLabel("Token").waitFor();
  assert.match(question, /not stored yet/);
});

test("a reload does not post a refused message", async (t) => {
  const { ada, bob, room } = await pair(t, "announcements");
  await ada.api.call("set_role", { room, who: bob.id, role: "moderator" });
  await composer(bob.page).fill("refused");
  await ada.api.call("set_role", { room, who: bob.id, role: "member" });
  await composer(bob.page).waitFor({ state: "hidden" });
  // As if he had pressed Enter just before the page heard of it.
  await bob.page.evaluate(`document.querySelector(".composer").requestSubmit()`);
  await bob.page.getByText("Refused.").waitFor();
  await ada.api.call("set_role", { room, who: bob.id, role: "moderator" });
  await composer(bob.page).waitFor();
  await reload(bob.page);
  await say(bob.page, "later");
  await hasStored(ada.page, "later");
  const { messages } = await ada.api.call("messages", { room });
  await eventually(() => assert(!messages.some(({ text }) => text === "refused")));
});

test("a room's messages from two tabs keep their order across an outage", async (t) => {
  const { ada, bob } = await pair(t, "public");
  const other = await secondTab(ada);
  const network = await outage(ada.page);
  for (const text of ["1", "2"]) await say(ada.page, text);
  await ada.page.getByText("Retrying.").waitFor();
  await say(other, "3");
  await hasStored(bob.page, "3");
  network.isDown = false;
  await hasStored(bob.page, "2");
  await eventually(async () => assert.deepEqual(await stored(bob.page), ["1", "2", "3"]));
});

test("a room whose message is unsent has a badge", async (t) => {
  const { page } = (await pair(t, "public")).ada;
  await outage(page);
  await say(page, "stuck");
  await page.getByText("Retrying.").waitFor();
  await join(page, "lobby");
  await eventually(async () => assert.equal(await page.locator(".rooms .badge").count(), 1));
});

test("a reload keeps what a draft replies to", async (t) => {
  const { ada, bob } = await pair(t, "public");
  await say(bob.page, "question");
  await beginReply(ada.page);
  await composer(ada.page).fill("answer");
  await reload(ada.page);
  assert.equal(await composer(ada.page).inputValue(), "answer");
  await eventually(async () => assert(await ada.page.getByText("Replying to").isVisible()));
});

test("a room whose upload has failed has a badge", async (t) => {
  const { page } = (await pair(t, "public")).ada;
  const file = { name: "x".repeat(300), mimeType: "text/plain", buffer: Buffer.from("yes") };
  await page.locator("input[type=file]").setInputFiles(file);
  await join(page, "lobby");
  await page.locator(".rooms .badge", { hasText: "unsent" }).waitFor();
});

test("the next tab sends what a closed one left in a room", async (t) => {
  const { ada, bob } = await pair(t, "public");
  await outage(ada.page);
  for (const text of ["1", "2"]) await say(ada.page, text);
  await ada.page.getByText("Retrying.").waitFor();
  await ada.page.close();
  await say(await secondTab(ada), "3");
  await shows(bob.page, ["1", "2", "3"]);
});

test("a message that may be stored is retried under a new name, as the same message", async (t) => {
  const { ada, bob } = await pair(t, "public");
  const network = await outage(ada.page, { isStored: true });
  await say(ada.page, "once");
  await shows(bob.page, ["once"]);
  await ada.api.call("rename", { name: "Lovelace" });
  await ada.page.locator("nav").getByText("Lovelace").waitFor();
  network.isDown = false;
  await say(ada.page, "next");
  await hasStored(bob.page, "next");
  assert.deepEqual(await stored(bob.page), ["once", "next"]);
});

test("a message that two tabs send once their node is back is one message", async (t) => {
  const { ada, bob } = await pair(t, "public");
  const other = await secondTab(ada);
  const lines = [await cutLine(ada.page), await cutLine(other)];
  await say(ada.page, "one");
  await findsUnsent(other, 1);
  await say(other, "two");
  // The tab that has taken it over cannot know where it has been, and counts a failover.
  for (const line of lines.toReversed()) line.mend();
  await hasStored(bob.page, "two");
  await say(ada.page, "three");
  await hasStored(bob.page, "three");
  assert.deepEqual(await stored(bob.page), ["one", "two", "three"]);
});

test("a message that is discarded while it waits for its node is not sent", async (t) => {
  const { ada, bob } = await pair(t, "public");
  const line = await cutLine(ada.page, async () => {
    await say(ada.page, "regretted");
    await ada.page.getByText("Retrying.").waitFor();
  });
  // By then its next try waits for the connection.
  await sleep(LONGEST_PAUSE_MS);
  await ada.page.getByRole("button", { name: "Discard" }).click();
  line.mend();
  await say(ada.page, "next");
  await hasStored(bob.page, "next");
  assert.deepEqual(await stored(bob.page), ["next"]);
});

test("what an earlier release left unsent in the tab is sent", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await ada.page.evaluate((room) => {
    const key = Object.keys(sessionStorage).find((it) => it.endsWith(" room")) ?? "";
    const unsent = ["1", "2"].map((text) => ({ key: text, text }));
    sessionStorage.setItem(key.replace(/room$/, `unsent ${room}`), JSON.stringify(unsent));
  }, room);
  await reload(ada.page);
  await shows(bob.page, ["1", "2"]);
});

test("a file that is attached to a reply is that reply", async (t) => {
  const { ada, bob } = await pair(t, "public");
  await say(bob.page, "question");
  await beginReply(ada.page);
  const file = { name: "answer.txt", mimeType: "text/plain", buffer: Buffer.from("yes") };
  await ada.page.locator("input[type=file]").setInputFiles(file);
  await bob.page.getByText("answer.txt").waitFor();
  assert.equal(await bob.page.locator(".message .quote").count(), 1);
});
