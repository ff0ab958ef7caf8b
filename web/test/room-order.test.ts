// Two people type in one room, on nodes that are far enough apart for their messages to cross.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./cluster.ts";
import { say, shows, startNetwork, stored } from "./rooms-page.ts";

const { pair } = await startNetwork("--rtt-ms=80");

test("no row moves while two people type at once, or after a reload", async (t) => {
  const { ada, bob } = await pair(t, "public");
  // Counts each time that a stored row is put anywhere but below all the others.
  const watch = `window.moves = 0; let before = [];
    new MutationObserver(() => {
      const rows = [...document.querySelectorAll("main .message:not(.sending, .refused)")];
      const now = rows.map((it) => it.dataset.key);
      if (before.some((key, index) => now[index] !== key)) moves++;
      before = now;
    }).observe(document.querySelector("main [role=log]"), { childList: true });`;
  const type = async (page: Page, name: string) => {
    await page.evaluate(watch);
    for (let n = 0; n < 20; n++) await say(page, `${name} ${n}`);
  };
  await Promise.all([type(ada.page, "Ada"), type(bob.page, "Bob")]);
  for (const { page } of [ada, bob]) {
    await eventually(async () => assert.equal((await stored(page)).length, 40));
    assert.equal(await page.evaluate("moves"), 0);
    const order = await stored(page);
    await page.reload();
    await shows(page, order);
  }
});
