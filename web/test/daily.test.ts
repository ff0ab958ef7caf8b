// A day in a room, from the chat page on two nodes: delays, unread counts, replies, search and links.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { assertFitsWidth, PHONE, visit } from "./browser.ts";
import { composer, join, linkFor } from "./chat-page.ts";
import { eventually, numbered } from "./cluster.ts";
import { choose, dialog, input, press, say, shows, startNetwork } from "./rooms-page.ts";

const { cluster, relay, pair } = await startNetwork();

const row = (page: Page, text: string) =>
  page.locator("main article", {
    has: page.locator(".text", { hasText: new RegExp(`^${text}$`) }),
  });
const badges = (page: Page, expected: string[]) =>
  eventually(async () =>
    assert.deepEqual(await page.locator(".rooms .badge").allTextContents(), expected),
  );

async function act(page: Page, text: string, action: string) {
  await row(page, text).getByRole("button", { name: "Actions" }).click();
  await press(page, action);
}

async function isInView(page: Page, text: string) {
  const [box, view] = [
    await row(page, text).boundingBox(),
    await page.locator(".scroller").boundingBox(),
  ];
  assert(box && view && box.y >= view.y && box.y < view.y + view.height, `${text} is out of view`);
}

test("a message that a partition held up comes at the end, and says so", async (t) => {
  const { ada, bob } = await pair(t, "public");
  await cluster.partition(relay, async () => {
    await ada.page.getByText("may be out of date").waitFor();
    await say(ada.page, "held up");
    await ada.page.getByText("Retrying.").waitFor();
    await ada.page.waitForTimeout(10_500);
    await say(bob.page, "meanwhile");
    await shows(bob.page, ["meanwhile"]);
  });
  await shows(bob.page, ["meanwhile", "held up"]);
  await row(bob.page, "held up").getByText("Delayed.").waitFor();
});

test("a room opens at its first unread message, and reading on a phone clears the laptop's count", async (t) => {
  const { ada, bob, room } = await pair(t, "private");
  await join(ada.page, "lobby");
  await composer(bob.page).pressSequentially("ask @a");
  await bob.page.getByRole("group", { name: "People" }).getByText("Ada").waitFor();
  await composer(bob.page).press("Tab");
  await composer(bob.page).press("Enter");
  await shows(bob.page, ["ask @Ada "]);
  for (const text of numbered(120))
    await eventually(() => bob.api.call("send", { room, text, key: text }));
  await badges(ada.page, ["@1", "121"]);
  assert.equal(await ada.page.title(), "(1) Ledgerpost");

  const { token } = await ada.api.call("add_device", { name: "phone" });
  const phone = await visit(t, linkFor({ ...ada.user, token }), PHONE);
  await choose(phone, "Garden");
  await phone.getByText("New messages").waitFor();
  await phone.locator(".message.for-me", { hasText: "ask @Ada" }).waitFor();
  await isInView(phone, "message 0");
  await eventually(async () => {
    const [left, ...rest] = await ada.page.locator(".rooms .badge").allTextContents();
    assert(Number(left) > 80 && Number(left) < 120 && rest.length === 0, `${left} are left`);
  });
  await phone.locator(".scroller").evaluate((it) => it.scrollTo(0, it.scrollHeight));
  await row(phone, "message 60").waitFor();
  await phone.getByRole("button", { name: /new ↓/ }).click();
  await isInView(phone, "message 119");
  await badges(ada.page, []);
});

test("replies, edits and reactions from a phone reach the other node, and a deletion takes the quote", async (t) => {
  const { ada, bob } = await pair(t, "private", PHONE);
  const question = `who has the ${"very ".repeat(20)}old key`;
  await say(bob.page, question);
  await act(ada.page, question, "Reply");
  await ada.page.getByText("Replying to").waitFor();
  await assertFitsWidth(ada.page);
  await say(ada.page, "I doo");
  const quote = bob.page.locator(".message.for-me .quote");
  await quote.getByText(question).waitFor();

  await act(ada.page, "I doo", "Edit");
  await input(ada.page, "Its text").fill("I do");
  await press(ada.page, "Save");
  await row(bob.page, "I do").getByText("edited").waitFor();
  await act(ada.page, question, "👍");
  await row(bob.page, question).getByRole("button", { name: "👍 1" }).click();
  await row(ada.page, question).getByRole("button", { name: "👍 2", pressed: true }).click();
  await row(bob.page, question).getByRole("button", { name: "👍 1", pressed: true }).waitFor();
  await assertFitsWidth(ada.page);

  await act(ada.page, question, "Delete");
  await press(ada.page, "Delete");
  for (const { page } of [ada, bob]) {
    await page.getByText("A message that is not shown").waitFor();
    assert.equal(await page.getByText("old key").count(), 0);
  }
});

test("a search leads to its message, and drops one that is deleted while it is on the screen", async (t) => {
  const { ada, bob, room } = await pair(t, "public", PHONE);
  const send = (text: string) => eventually(() => bob.api.call("send", { room, text, key: text }));
  await send("Crème brûlée");
  const { id } = await send("creme of spam");
  for (const text of numbered(80)) await send(text);
  await ada.api.call("mark_read", { room });
  await ada.page.reload();
  await choose(ada.page, "Search");
  await input(ada.page, "Words, or a link to a message").fill("CREM");
  await press(ada.page, "Search");
  const found = (expected: string[]) =>
    eventually(async () =>
      assert.deepEqual(await dialog(ada.page).locator(".text").allTextContents(), expected),
    );
  await found(["creme of spam", "Crème brûlée"]);
  await assertFitsWidth(ada.page);
  await bob.api.call("delete", { room, message: id });
  await found(["Crème brûlée"]);
  await dialog(ada.page).getByRole("button", { name: "Garden" }).click();
  await ada.page.locator(".linked", { hasText: "Crème brûlée" }).waitFor();
  await isInView(ada.page, "Crème brûlée");
});

test("a link to a message opens it on another node, and only web addresses become links", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  for (const text of numbered(80)) {
    await eventually(() => ada.api.call("send", { room, text, key: text }));
    // Only what has been on his screen counts as read.
    if (text.endsWith("0")) await row(bob.page, text).waitFor();
  }
  await act(ada.page, "message 3", "Link");
  const link = await input(ada.page, "Link").inputValue();
  await press(ada.page, "Close");
  const others =
    "(https://example.org/a_(b)), javascript:alert(1) https://bank.example@evil.example/";
  await say(ada.page, `see ${link}. ${others}`);
  await bob.page.getByText("javascript:").waitFor();
  await eventually(async () => assert.equal((await bob.api.call("me", {})).rooms[0]?.unread, 0));
  await bob.page.reload();
  await bob.page.getByText("javascript:").waitFor();
  const links = bob.page.locator("main .text a");
  assert.deepEqual(await links.allTextContents(), [link, "https://example.org/a_(b)"]);
  await links.first().click();
  await bob.page.locator(".linked", { hasText: "message 3" }).waitFor();
  await isInView(bob.page, "message 3");

  const fresh = await visit(t, `${linkFor(bob.user)}&${new URL(link).hash.slice(1)}`);
  await fresh.locator(".linked", { hasText: "message 3" }).waitFor();
  await ada.api.call("delete", { room, message: link });
  await row(fresh, "message 3").waitFor({ state: "detached" });
  await fresh.goto(`${String(bob.user.url)}/${new URL(link).hash}`);
  await fresh.getByText("has been deleted").waitFor();
  await fresh.getByText("javascript:").waitFor();
});

test("a link ends before punctuation, and keeps brackets that are its own", async (t) => {
  const { page } = (await pair(t, "public")).ada;
  const cases = [
    ["«", "https://example.org/a", "»"],
    ["", "https://example.org/b", "…"],
    ["`", "https://example.org/c", "`"],
    ["", "https://example.org/好", "！好"],
    ["", "https://example.org/?ids[]", "."],
    ["[", "https://example.org/d[1]", "]"],
    ["", "http://[2001:db8::1]", ""],
  ];
  await say(page, cases.map((it) => it.join("")).join(" "));
  await eventually(async () =>
    assert.deepEqual(
      await page.locator("main .text a").allTextContents(),
      cases.map((it) => it[1]),
    ),
  );
});
