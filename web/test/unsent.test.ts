// A message that is typed into the chat page is stored once, or its sender is told that it may not be.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import {
  composer,
  fillStorage,
  findsUnsent,
  intercept,
  linkFor,
  openChat,
  reaches,
  say,
  shows,
  skipAhead,
  unsealedUnsent,
  UNAVAILABLE,
} from "./chat-page.ts";
import { eventually, numbered, startCluster } from "./cluster.ts";

const cluster = await startCluster();
const { store, relay } = cluster;
const far = await cluster.connect(relay);
const ada = await cluster.addUser(store, { name: "ada" });
const bob = await cluster.addUser(relay, { name: "bob" });

const history = async (topic: string) =>
  (await far.history(topic)).messages.map(({ text }) => text);
const stored = (page: Page, count: number) =>
  page
    .getByText("Stored on 3 nodes")
    .nth(count - 1)
    .waitFor();

/** Makes publishes fail on their way to the node, while `isDown` is set. */
async function outage(page: Page) {
  const outage = { isDown: true };
  await intercept(page, {
    request({ type }, answer) {
      if (type !== "publish" || !outage.isDown) return true;
      answer(UNAVAILABLE);
      return false;
    },
  });
  await page.reload();
  await reaches(page, "Live");
  return outage;
}

test("messages sent through a store that is cut off are retried, and outlast a reload", async (t) => {
  const page = await openChat(t, "cut", ada);
  await page.getByText("No messages yet").waitFor();
  const dialogs: string[] = [];
  page.on("dialog", (dialog) => void (dialogs.push(dialog.type()), dialog.accept()));
  await cluster.partition(store, async () => {
    for (const text of numbered(5)) await say(page, text);
    await page.getByText("Retrying.").nth(4).waitFor();
    assert.equal(await page.locator(".state.stored").count(), 0);
    await page.reload();
    assert.deepEqual(dialogs, ["beforeunload"]);
    await page.getByText("Retrying.").nth(4).waitFor();
    await shows(page, numbered(5));
  });
  await stored(page, 5);
  await shows(page, numbered(5));
  assert.deepEqual(await history("cut"), numbered(5));
});

test("the next tabs send what a closed one left, once", async (t) => {
  const page = await openChat(t, "left", bob);
  const network = await outage(page);
  await say(page, "message 0");
  await page.getByText("Retrying.").waitFor();
  for (const text of numbered(4, 1)) await say(page, text);
  await page.getByText("Retrying.").nth(4).waitFor();
  const tabs = [await page.context().newPage(), await page.context().newPage()];
  await page.close();
  for (const tab of tabs) {
    await tab.goto(linkFor(bob));
    await tab.getByText("Retrying.").nth(4).waitFor();
  }
  network.isDown = false;
  for (const tab of tabs) {
    await eventually(async () => assert.equal(await tab.locator(".sending").count(), 0));
    await shows(tab, numbered(5));
  }
  assert.deepEqual(await history("left"), numbered(5));
});

test("a late receipt puts no message below a later one that was stored elsewhere", async (t) => {
  const page = await openChat(t, "receipt", bob);
  let publishTag: number | undefined;
  let release: (() => void) | undefined;
  await intercept(page, {
    request({ type, tag }) {
      if (type === "publish") publishTag = tag;
    },
    answer(frame, answer) {
      if (publishTag === undefined || frame.tag !== publishTag) return true;
      release = () => answer(frame);
      return false;
    },
  });
  await page.reload();
  await reaches(page, "Live");
  await say(page, "message 0");
  await eventually(() => assert.ok(release, "the receipt has not come"));
  await (await cluster.connect(bob)).publish("receipt", "message 1");
  await shows(page, ["message 1", "message 0"]);
  release?.();
  await stored(page, 1);
  await shows(page, numbered(2));
});

test("a tab that was open already sends what a closed one left before its own", async (t) => {
  const page = await openChat(t, "beside", bob);
  const network = await outage(page);
  const other = await page.context().newPage();
  await other.goto(linkFor(bob));
  await reaches(other, "Live");
  for (const text of numbered(2)) await say(page, text);
  await page.getByText("Retrying.").nth(1).waitFor();
  await findsUnsent(other, 2);
  await page.close();
  network.isDown = false;
  await say(other, "message 2");
  await other.locator(".message", { hasText: "message 2" }).getByText("Stored on").waitFor();
  assert.deepEqual(await history("beside"), numbered(3));
});

test("what a tab left long ago with no stamp is not sent unasked, since a crash loses stamps", async (t) => {
  const page = await openChat(t, "crashed", bob);
  const network = await outage(page);
  // Until the first has failed, the second would be tried too, and so get a stamp.
  for (const [index, text] of ["tried", "doubtful"].entries()) {
    await say(page, text);
    await page.getByText("Retrying.").nth(index).waitFor();
  }
  const next = await page.context().newPage();
  await page.close();
  network.isDown = false;
  await next.addInitScript("{ const now = Date.now; Date.now = () => now() + 11 * 60_000; }");
  await next.goto(linkFor(bob));
  await next.getByText("left by another tab").waitFor();
  await stored(next, 1);
  assert.deepEqual(await history("crashed"), ["tried"]);
});

test("a message that has been tried says that discarding may not stop it", async (t) => {
  const page = await openChat(t, "second thoughts", bob);
  await outage(page);
  for (const [index, text] of ["tried", "waiting"].entries()) {
    await say(page, text);
    await page.getByText("Retrying.").nth(index).waitFor();
  }
  const states = await page.locator(".state").allTextContents();
  assert.deepEqual(
    states.map((text) => text.includes("even if you discard it")),
    [true, false],
  );
});

test("a sign-out asks before it discards messages, in whichever tab", async (t) => {
  const page = await openChat(t, "asked", bob);
  const other = await page.context().newPage();
  await other.goto(linkFor(bob));
  await composer(other).waitFor();
  const network = await outage(page);
  await say(page, "kept");
  await page.getByText("Retrying.").waitFor();
  await findsUnsent(other, 1);
  const questions: string[] = [];
  other.once("dialog", (dialog) => void (questions.push(dialog.message()), dialog.dismiss()));
  await other.getByRole("button", { name: "Sign out" }).click();
  await eventually(() => assert.match(questions.join(), /not stored yet/));
  network.isDown = false;
  await stored(page, 1);

  network.isDown = true;
  await say(page, "given up");
  page.once("dialog", (dialog) => void dialog.accept());
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();
  network.isDown = false;
  await page.goto(linkFor(bob));
  await composer(page).waitFor();
  await say(page, "later");
  await stored(page, 1);
  assert.deepEqual(await history("asked"), ["kept", "later"]);
});

test("a sign-out asks too about messages that found no room in the browser", async (t) => {
  const page = await openChat(t, "no room", bob);
  await outage(page);
  await fillStorage(page);
  await say(page, "only in memory");
  await page.getByText("Retrying.").waitFor();
  await page.evaluate(`localStorage.removeItem("filler 0")`);
  const asked = page.waitForEvent("dialog").then(async (it) => (await it.dismiss(), it.message()));
  await page.getByRole("button", { name: "Sign out" }).click();
  const left = page.getByLabel("Token").waitFor();
  assert.match(await Promise.race([asked, left.then(() => "signed out")]), /not stored yet/);
});

test("a message that may be stored is not called refused when its topic is blocked", async (t) => {
  const page = await openChat(t, "barred", await cluster.addUser(relay, { name: "eve" }));
  await intercept(page, {
    answer(frame) {
      if (frame.type === "published") Object.assign(frame, UNAVAILABLE);
    },
  });
  await page.reload();
  await reaches(page, "Live");
  await say(page, "stored");
  await page.getByText("Retrying.").waitFor();
  await cluster.block(relay, "barred", async () => {
    const verdict = await page.getByText(/^(Unconfirmed|Refused)\.\s*$/).textContent();
    assert.equal(verdict, "Unconfirmed. ");
  });
  await eventually(async () => assert.deepEqual(await history("barred"), ["stored"]));
});

test("a message that only another tab has tried is not called refused", async (t) => {
  const user = await cluster.addUser(relay, { name: "fay" });
  const page = await openChat(t, "elsewhere", user);
  const line = await outage(page);
  for (const [index, text] of numbered(2).entries()) {
    await say(page, text);
    await page.getByText("Retrying.").nth(index).waitFor();
  }
  // A tab that opens tries all that it finds.
  const other = await page.context().newPage();
  await other.goto(linkFor(user));
  await other.getByText("Retrying.").nth(1).waitFor();
  await eventually(async () =>
    assert.equal((await unsealedUnsent(page, user)).match(/sent_at/g)?.length, 2),
  );
  await other.close();
  const verdicts = page.getByText(/^(Unconfirmed|Refused)\.\s*$/);
  await cluster.block(relay, "elsewhere", async () => {
    line.isDown = false;
    await verdicts.nth(1).waitFor();
  });
  assert.deepEqual(await verdicts.allTextContents(), ["Unconfirmed. ", "Unconfirmed. "]);
});

test("a revocation discards unsent messages unasked, and does not call them refused", async (t) => {
  const page = await openChat(t, "revoked", await cluster.addUser(relay, { name: "gil" }));
  await outage(page);
  await say(page, "waiting");
  await page.getByText("Retrying.").waitFor();
  await cluster.revokeUser(relay, "gil");
  await page.getByRole("alert").getByText("may still appear").waitFor();
  assert.doesNotMatch(await page.content(), /waiting/);
});

test("a message whose stamp has lapsed is unconfirmed, and goes again only when asked", async (t) => {
  const page = await openChat(t, "lapsed", ada);
  // Once it is set, the node seems to be this much later, and to have forgotten the keys.
  let skipped = 0;
  let losesReceipts = true;
  const stamps = new Set<number>();
  await intercept(page, {
    request(frame, answer) {
      if (!frame.stamp) return true;
      stamps.add(frame.stamp.sent_at);
      frame.stamp.sent_at -= skipped;
      frame.key = `${frame.key} ${skipped}`;
      if (skipped || frame.base64 !== btoa("lost")) return true;
      answer(UNAVAILABLE);
      return false;
    },
    answer(frame) {
      if (frame.now) frame.now += skipped;
      if (losesReceipts && frame.type === "published") Object.assign(frame, UNAVAILABLE);
    },
  });
  await page.reload();
  await reaches(page, "Live");
  await page.evaluate(`for (const text of ["arrived", "lost"]) {
    document.querySelector("textarea").value = text;
    document.querySelector(".composer").requestSubmit();
  }`);
  await eventually(async () => assert.deepEqual(await history("lapsed"), ["arrived"]));
  skipped = 11 * 60e6;
  const row = (text: string) =>
    page.locator(".message", { has: page.getByText(text, { exact: true }) });
  for (const isReloaded of [false, true]) {
    if (isReloaded) await page.reload();
    await row("arrived").getByText("Unconfirmed. A copy exists").waitFor();
    await row("lost")
      .getByText(/Unconfirmed.*may still appear/)
      .waitFor();
  }
  assert.equal(stamps.size, 2);
  losesReceipts = false;
  await row("arrived").getByRole("button", { name: "Dismiss" }).click();
  await row("lost").getByRole("button", { name: "Send again" }).click();
  await stored(page, 1);
  await shows(page, ["arrived", "lost"]);
  assert.deepEqual(await history("lapsed"), ["arrived", "lost"]);
});

test("messages are stored in order, however the device's clocks move", async (t) => {
  const page = await openChat(t, "clocks", bob);
  await reaches(page, "Live");
  const moves = [
    [5000, "Date"],
    [3_600_000, "Date"],
    [-7_200_000, "Date"],
    [60_000, "performance"],
  ] as const;
  for (const [index, [ms, clock]] of moves.entries()) {
    await skipAhead(page, ms, [clock]);
    await say(page, `message ${index}`);
    await stored(page, index + 1);
  }
  assert.deepEqual(await history("clocks"), numbered(moves.length));
});
