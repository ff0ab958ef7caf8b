// A tab of an earlier release may have left entries after a newer one had taken the others over.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Endpoint } from "ledgerpost-web";
import type { Page } from "playwright-core";
import { composer, join, joined, linkFor, oldMark, openChat, reaches } from "./chat-page.ts";
import { startCluster } from "./cluster.ts";

const cluster = await startCluster();
const { relay } = cluster;
/** What such a tab writes when it joins a channel, since it finds no list. */
const LIST = JSON.stringify({ topics: ["lobby", "two"], open: "two" });

const oldKey = (user: Endpoint, name: string) => `ledgerpost.own / ${oldMark(user)} ${name}`;
const write = (page: Page, entries: Record<string, string>) =>
  page.evaluate((entries) => void Object.assign(localStorage, entries), entries);

async function load(page: Page, user: Endpoint) {
  await page.goto("about:blank");
  await page.goto(linkFor(user));
  await reaches(page, "Live");
}

for (const name of ["token", "name"]) {
  test(`a channel that an old tab files under the user's ${name} is added to the others`, async (t) => {
    const user = await cluster.addUser(relay, { name });
    const page = await openChat(t, "one", user);
    const key = name === "token" ? oldKey(user, "channels") : `ledgerpost.channels.v1 ${name}`;
    await write(page, { [key]: LIST });
    await load(page, user);
    assert.deepEqual(await joined(page), ["lobby", "one", "two"]);
    assert.equal(await page.evaluate((key) => localStorage.getItem(key), key), null);
  });
}

test("what an old tab has read stays read", async (t) => {
  const user = await cluster.addUser(relay, { name: "bo" });
  const other = await cluster.connect(await cluster.addUser(relay, { name: "cy" }));
  const page = await openChat(t, "news", user);
  await page.getByText("No messages yet").waitFor();
  await other.publish("news", "read in the new tab");
  await page.getByText("read in the new tab").first().waitFor();
  await join(page, "elsewhere");
  await page.getByText("No messages yet").waitFor();
  // A page of the same site that runs no script.
  await page.goto(new URL("assets/style.css", page.url()).href);
  const { id } = await other.publish("news", "read in the old tab");
  await other.publish("news", "unread");
  const shown = JSON.stringify({ ids: [id.slice(-12)], from: "" });
  await write(page, { [oldKey(user, "shown #news")]: shown });
  await load(page, user);
  await page.locator("nav .badge").waitFor();
  assert.deepEqual(await page.locator("nav .badge").allTextContents(), ["1"]);
});

test("an old tab's draft is kept, and its unsent message is sent", async (t) => {
  const user = await cluster.addUser(relay, { name: "di" });
  const page = await openChat(t, "one", user);
  const unsent = { key: "k", topic: "two", text: "owed", number: 1, typedAt: Date.now() };
  await write(page, {
    [oldKey(user, "channels")]: LIST,
    [oldKey(user, "unsent k")]: JSON.stringify(unsent),
  });
  const own = { [oldKey(user, "open #")]: "two", [oldKey(user, "draft #two")]: "half" };
  await page.evaluate((own) => void Object.assign(sessionStorage, own), own);
  await load(page, user);
  assert.equal(await composer(page).inputValue(), "half");
  const reader = await openChat(t, "two", user);
  await reader.getByText("owed", { exact: true }).waitFor();
});
