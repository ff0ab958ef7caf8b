// Files and pictures, from the chat page on two nodes.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { fetchFile, sendFile } from "ledgerpost-web";
import type { Page } from "playwright-core";
import { assertFitsWidth, PHONE } from "./browser.ts";
import { eventually } from "./cluster.ts";
import { choose, dialog, press, say, shows, startNetwork } from "./rooms-page.ts";

const { cluster, relay, pair } = await startNetwork();

async function attach(page: Page, name: string, buffer: Buffer) {
  const chooser = page.waitForEvent("filechooser");
  await page.getByRole("button", { name: "Attach a file" }).click();
  await (await chooser).setFiles({ name, mimeType: "application/octet-stream", buffer });
}

async function saves(page: Page, name: string, data: Buffer, click: () => Promise<void>) {
  const [download] = await Promise.all([page.waitForEvent("download"), click()]);
  assert.equal(download.suggestedFilename(), name);
  assert(data.equals(await readFile(await download.path())), "the bytes differ");
}

test("a picture from a phone has a preview on another node, opens, and goes when deleted", async (t) => {
  const { ada, bob } = await pair(t, "private", PHONE);
  const [name, picture] = [`${"garden".repeat(12)}.png`, await bob.page.screenshot()];
  await attach(ada.page, name, picture);
  for (const { page } of [ada, bob]) {
    await page.locator(".preview img").click();
    await dialog(page).locator("canvas").waitFor();
    await assertFitsWidth(page);
    await saves(page, name, picture, () => press(page, "Save"));
    await press(page, "Close");
  }
  await ada.page.getByRole("button", { name: "Actions" }).click();
  await press(ada.page, "Delete");
  await press(ada.page, "Delete");
  await bob.page.locator(".file").waitFor({ state: "detached" });
});

test("a file of 25 MB shows its progress and lets a message pass, and a longer one is refused", async (t) => {
  const [{ ada, bob }, data] = [await pair(t, "public"), randomBytes(25_000_001)];
  await attach(ada.page, "more.bin", data);
  await ada.page.getByText("at most 25 MB").waitFor();
  await attach(ada.page, "most.bin", data.subarray(1));
  await ada.page.locator("progress:not([value='0'])").waitFor();
  await say(ada.page, "it is coming");
  await shows(bob.page, ["it is coming", ""]);
  await saves(bob.page, "most.bin", data.subarray(1), () => bob.page.locator(".file").click());
});

test("a file with a script is only ever saved, whatever its name and its preview", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  const svg = `<svg xmlns="http://www.w3.org/2000/svg"><script>localStorage.ran = 1</script></svg>`;
  const file = new Blob([svg], { type: "image/svg+xml" });
  for (const name of ["a.html", "a.svg", "a.png"]) {
    const message = await sendFile(ada.api, room, file, { name, preview: file });
    assert.equal((await fetchFile(bob.api, message)).type, "application/octet-stream");
    await saves(bob.page, name, Buffer.from(svg), () => bob.page.getByText(name).click());
  }
  assert.equal(await bob.page.evaluate(() => localStorage.getItem("ran")), null);
  assert.equal(await bob.page.locator(".preview img").count(), 0);
});

test("a file whose answer was lost comes once, though it is retried", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  let isLossy = true;
  await ada.page.clock.install();
  await ada.page.routeWebSocket(/v1\/chat/, (socket) => {
    socket.connectToServer().onMessage((frame) => {
      const { tag, file } = JSON.parse(String(frame)) as Record<string, unknown>;
      const lost = { type: "error", error: "unavailable", message: "no answer came", tag };
      socket.send(isLossy && file ? JSON.stringify(lost) : frame);
    });
  });
  await ada.page.reload();
  await choose(ada.page, "Garden");
  await attach(ada.page, "plan.txt", Buffer.from("rows"));
  await bob.page.locator(".file").waitFor();
  await ada.page.clock.fastForward("02:00");
  await ada.page.locator(".upload [role=alert]").waitFor();
  isLossy = false;
  await ada.page.getByRole("button", { name: "Retry" }).click();
  await ada.page.locator(".upload").waitFor({ state: "detached" });
  assert.equal((await ada.api.call("messages", { room })).messages.length, 1);
});

test("texts and files that are sent in an outage keep their order", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await cluster.crash(relay, async () => {
    await ada.page.getByText("This room may be out of date").waitFor();
    await say(ada.page, "before");
    await attach(ada.page, "plan.bin", randomBytes(300_000));
    await say(ada.page, "after");
  });
  const stored = async () => (await bob.api.call("messages", { room })).messages;
  await eventually(async () => assert.equal((await stored()).length, 3));
  const order = (await stored()).map(({ file, text }) => file?.name ?? text);
  assert.deepEqual(order, ["before", "plan.bin", "after"]);
});
