// An organiser moves a community in, and keeps it in order, from the chat page on two nodes.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { sendFile } from "ledgerpost-web";
import type { BrowserContextOptions, Page } from "playwright-core";
import { assertFitsWidth, PHONE, visit } from "./browser.ts";
import { composer, joined, linkFor } from "./chat-page.ts";
import { eventually, numbered } from "./cluster.ts";
import {
  choose,
  closed,
  connect,
  dialog,
  input,
  me,
  press,
  roomMenu,
  say,
  shows,
  startNetwork,
} from "./rooms-page.ts";

const { cluster, relay, store, person } = await startNetwork();

const heading = (page: Page, name: string) =>
  page.getByRole("heading", { name, exact: true }).waitFor();
const counts = (page: Page, expected: string[]) =>
  eventually(async () =>
    assert.deepEqual(await page.locator("nav .channel").allTextContents(), expected),
  );

async function act(page: Page, text: string, action: string) {
  await page.locator("article", { hasText: text }).getByRole("button", { name: "Actions" }).click();
  await press(page, action);
}

/** Ada owns it and Bob is in it, on another node. Both have #general on the screen. */
async function community(t: TestContext, options?: BrowserContextOptions) {
  const [ada, bob] = [await person(t, relay, "Ada", options), await person(t, store, "Bob")];
  const { room } = await ada.api.call("create_community", { name: "Garden", channels: ["help"] });
  const link = await ada.api.call("link", { room });
  await bob.api.call("join", link);
  await eventually(async () => {
    assert.equal((await ada.api.call("members", { room, text: "Bob" })).members.length, 1);
  });
  for (const { page } of [ada, bob]) {
    await page.locator("nav .channel", { hasText: "help" }).waitFor({ state: "attached" });
    await choose(page, /^general/);
    await heading(page, "general");
  }
  return { ada, bob, room, link };
}

test("a community is made on a phone, and one link signs a newcomer up and lands her there", async (t) => {
  const admin = await visit(t, linkFor(relay), PHONE);
  await choose(admin, "Add a room");
  await input(admin, "Name").fill("Garden");
  await dialog(admin).getByLabel("Kind").selectOption("community");
  await input(admin, "Channels besides #general").fill("#Seeds, help");
  await press(admin, "Create");
  assert((await input(admin, "Founder key").inputValue()).length > 64);
  await press(admin, "I have saved it");
  await counts(admin, ["general", "help", "seeds"]);
  await say(admin, "welcome");
  await roomMenu(admin, "Invite people");
  await press(admin, "Make a link that also signs people up");
  await input(admin, "A room's link, if they are to land there").waitFor();
  await assertFitsWidth(admin);
  await press(admin, "Make a link");

  const page = await visit(t, await input(admin, "Sign-up link").inputValue(), PHONE);
  await page.getByLabel("Your name").fill("Zoë");
  await page.getByRole("button", { name: "Sign up" }).click();
  await page.getByRole("button", { name: "Continue" }).click();
  await heading(page, "general");
  await shows(page, ["welcome"]);
  assert.deepEqual(await joined(page), []);
});

test("each channel has its own messages, count, draft and search", async (t) => {
  const { ada, bob, room } = await community(t);
  await composer(ada.page).fill("a draft");
  await choose(bob.page, /^help/);
  await heading(bob.page, "help");
  await composer(bob.page).pressSequentially("where is the hose, @a");
  await bob.page.getByRole("group", { name: "People" }).getByText("Ada").click();
  await composer(bob.page).press("Enter");
  await shows(bob.page, ["where is the hose, @Ada "]);
  const file = await sendFile(bob.api, room, new Blob(["x"]), { name: "map", channel: "help" });
  await counts(ada.page, ["general", "help@12"]);
  await bob.api.call("send", { room, text: "a hose for sale" });
  await shows(ada.page, ["a hose for sale"]);
  await counts(ada.page, ["general", "help@12"]);

  await choose(ada.page, /^help/);
  await counts(ada.page, ["general", "help"]);
  await ada.page.reload();
  await shows(ada.page, ["where is the hose, @Ada ", ""]);
  assert.equal(await composer(ada.page).inputValue(), "");
  await choose(ada.page, /^general/);
  await heading(ada.page, "general");
  assert.equal(await composer(ada.page).inputValue(), "a draft");

  await choose(ada.page, "Search");
  await input(ada.page, "Words, or a link to a message").fill("hose");
  await input(ada.page, "Only in #general").check();
  await press(ada.page, "Search");
  await dialog(ada.page).getByText("for sale").waitFor();
  assert.equal(await dialog(ada.page).locator("article").count(), 1);
  await input(ada.page, "Words, or a link to a message").fill(`${room}.${file.id}`);
  await press(ada.page, "Search");
  await heading(ada.page, "help");
  await ada.page.locator(".linked", { hasText: "map" }).waitFor();
});

test("a channel is added for announcements, renamed and closed, and @room reaches a member", async (t) => {
  const { ada, bob } = await community(t, PHONE);
  await roomMenu(ada.page, "Channels");
  await input(ada.page, "Its name").fill("Big News");
  await input(ada.page, "Only moderators write").check();
  await press(ada.page, "Add a channel");
  await press(ada.page, "Edit #big-news");
  await input(ada.page, "Name").fill("news");
  await press(ada.page, "Save");
  await press(ada.page, "#news");
  await heading(ada.page, "news");
  await say(ada.page, "@room frost tonight");
  await counts(bob.page, ["general", "help", "news@11"]);
  await choose(bob.page, /^news/);
  await bob.page.getByText("Only moderators write in this channel").waitFor();
  assert.equal(await composer(bob.page).isVisible(), false);

  await roomMenu(ada.page, "Channels");
  await press(ada.page, "Edit #help");
  await input(ada.page, "Closed").check();
  await press(ada.page, "Save");
  await counts(bob.page, ["general", "news"]);
});

test("a thread has its root and its replies, and outlasts the root", async (t) => {
  const { ada, bob, room } = await community(t, PHONE);
  const root = await bob.api.call("send", { room, text: "who has seeds?" });
  await bob.api.call("send", { room, text: "unrelated" });
  await act(ada.page, "who has seeds?", "Thread");
  await heading(ada.page, "Thread");
  await shows(ada.page, ["who has seeds?"]);
  await say(ada.page, "I do");
  await shows(ada.page, ["who has seeds?", "I do"]);
  await bob.page.locator(".in-thread", { hasText: "I do" }).waitFor();
  await bob.page.getByRole("button", { name: "1 reply" }).click();
  await shows(bob.page, ["who has seeds?", "I do"]);
  await bob.api.call("delete", { room, message: root.id });
  await shows(ada.page, ["I do"]);
  await ada.page.getByRole("button", { name: "Back to #general" }).click();
  await shows(ada.page, ["unrelated", "I do"]);
  await assertFitsWidth(ada.page);
  await ada.page.getByRole("button", { name: /in thread.*not shown/ }).click();
  await shows(ada.page, ["I do"]);
});

test("one action hides a wave on an open page, and its senders are approved or banned together", async (t) => {
  const { ada, bob, room, link } = await community(t, PHONE);
  await bob.api.call("send", { room, text: "honest" });
  const spammers = [];
  for (const name of ["spam1", "spam2"]) {
    const api = await connect(t, await cluster.addUser(store, { name }));
    await api.call("join", link);
    await api.call("send", { room, text: name });
    spammers.push(api);
  }
  await shows(ada.page, ["honest", "spam1", "spam2"]);
  await ada.page.getByRole("button", { name: "Moderate" }).click();
  await press(ada.page, "Stop a spam wave");
  // Bob has joined within the hour too.
  await bob.page.getByText("once a moderator has approved you").waitFor();
  await bob.page.getByText("3 hidden messages: not approved yet").waitFor();
  await shows(bob.page, []);

  await input(ada.page, "Select Bob").check();
  await assertFitsWidth(ada.page);
  await press(ada.page, "Approve");
  await shows(bob.page, ["honest"]);
  await composer(bob.page).waitFor();
  await bob.page.getByRole("button", { name: "2 hidden messages" }).click();
  await shows(bob.page, ["honest", "spam1", "spam2"]);

  await input(ada.page, "Select Bob").waitFor({ state: "detached" });
  await ada.page.locator("dialog:not([aria-busy])").waitFor();
  await input(ada.page, "Select all").check();
  ada.page.once("dialog", (question) => void question.accept());
  await press(ada.page, "Ban and purge");
  await shows(bob.page, ["honest"]);
  for (const api of spammers)
    await assert.rejects(api.call("send", { room, text: "again" }), { code: "forbidden" });
});

test("a report reaches the moderator, who deletes the message, times its writer out and slows all down", async (t) => {
  const { ada, bob, room, link } = await community(t);
  const eve = await person(t, store, "Eve");
  await eve.api.call("join", link);
  await choose(eve.page, /^general/);
  await heading(eve.page, "general");
  for (const text of ["rude", "tolerable"]) {
    await eve.api.call("send", { room, text });
    await act(bob.page, text, "Report");
    await bob.page.getByText("The moderators have your report").waitFor();
    await press(bob.page, "Close");
    await closed(bob.page);
  }
  await choose(ada.page, /Reports.?2/);
  const report = (text: string) => dialog(ada.page).locator("article", { hasText: text });
  await report("rude").getByRole("button", { name: "Delete" }).click();
  await shows(bob.page, ["tolerable"]);
  await ada.page.locator("dialog:not([aria-busy])").waitFor();
  await report("tolerable").getByRole("button", { name: "Dismiss" }).click();
  await ada.page.getByText("No report is open").waitFor();
  await press(ada.page, "Close");

  await roomMenu(ada.page, "Members");
  await input(ada.page, "Name, or the start of an id").fill("eve");
  await eventually(async () =>
    assert.deepEqual(await dialog(ada.page).locator(".sender").allTextContents(), ["Eve"]),
  );
  await dialog(ada.page).getByRole("button", { name: "Eve" }).click();
  await press(ada.page, "Time out");
  await eve.page.getByText("You are timed out until").waitFor();

  await ada.page.getByRole("button", { name: "Moderate" }).click();
  await dialog(ada.page).getByLabel("Slow mode").selectOption("30s");
  await dialog(ada.page).getByLabel("Who may come in").selectOption("closed");
  await press(ada.page, "Save");
  await bob.page.getByText("Slow mode: one message in 30 s").waitFor();
  const late = await connect(t, await cluster.addUser(store, { name: "late" }));
  await assert.rejects(late.call("join", link), { code: "forbidden" });
});

test("a webhook's name stands beside its maker's, until it is revoked", async (t) => {
  const { ada, bob } = await community(t);
  await roomMenu(ada.page, "Webhooks");
  await input(ada.page, "Its name").fill("CI");
  await press(ada.page, "Add a webhook");
  const address = await input(ada.page, "Its address").inputValue();
  const post = (body: object) => fetch(address, { method: "POST", body: JSON.stringify(body) });
  assert((await post({ text: "passed" })).ok);
  assert((await post({ text: "posing", username: "Bob" })).ok);
  await shows(bob.page, ["passed", "posing"]);
  const names = await bob.page.locator(".message :is(.sender, .via)").allTextContents();
  assert.deepEqual(names, ["Ada", "via CI", "Ada", "via Bob"]);
  await press(ada.page, "Revoke");
  await eventually(async () => assert(!(await post({ text: "late" })).ok));
});

test("channels are made as they are named, and adding one changes no other", async (t) => {
  const { page, api } = await person(t, relay, "Ada");
  await choose(page, "Add a room");
  await input(page, "Name").fill("Garden");
  await dialog(page).getByLabel("Kind").selectOption("community");
  await input(page, "Channels besides #general").fill("help, off topic");
  await press(page, "Create");
  await counts(page, ["general", "help", "off-topic"]);

  // Its key is lost with the dialog, so that asks first.
  const key = await input(page, "Founder key").inputValue();
  for (const leave of [() => page.keyboard.press("Escape"), () => press(page, "Close")]) {
    const asked = page.waitForEvent("dialog").then((question) => question.dismiss());
    await Promise.all([leave(), asked]);
    assert.equal(await input(page, "Founder key").inputValue(), key);
  }
  await press(page, "I have saved it");

  await roomMenu(page, "Channels");
  await input(page, "Its name").fill("Help");
  await input(page, "Only moderators write").check();
  await press(page, "Add a channel");
  await dialog(page).getByText("Another channel has that name").waitFor();
  const room = (await me(api)).rooms[0]!.id;
  const again = api.call("add_channel", { room, name: "help", announcements: true });
  await assert.rejects(again, { code: "invalid" });
  assert(!(await me(api)).rooms[0]?.community?.channels.some((it) => it.announcements));
});

test("a reply to a thread's message is in that thread, though it began in the channel", async (t) => {
  const { ada, bob, room } = await community(t);
  const root = await ada.api.call("send", { room, text: "question" });
  const answer = await ada.api.call("send", { room, text: "first answer", thread: root.id });
  await act(bob.page, "first answer", "Reply");
  await bob.page.getByText("Replying to").waitFor();
  await say(bob.page, "thanks");
  await eventually(async () => {
    const last = (await ada.api.call("messages", { room })).messages.at(-1);
    assert.deepEqual(
      [last?.text, last?.thread?.id, last?.reply_to?.id],
      ["thanks", root.id, answer.id],
    );
  });
});

test("the notice of a timeout ends with it", async (t) => {
  const { ada, bob, room } = await community(t);
  const notice = bob.page.getByText("You are timed out until");
  await eventually(async () => {
    await ada.api.call("time_out", { room, who: bob.id, duration: "5s" });
    await notice.waitFor({ timeout: 5000 });
  });
  await notice.waitFor({ state: "detached" });
});

test("a change of the entry says first whom it approves, or what it shows", async (t) => {
  const { ada } = await community(t);
  for (const [entry, effect] of [
    ["approval", "approved, flooders too"],
    ["open", "hidden messages are shown"],
  ] as const) {
    await eventually(async () => {
      await ada.page.getByRole("button", { name: "Moderate" }).click();
      await dialog(ada.page).getByLabel("Who may come in").selectOption(entry);
      const said = await dialog(ada.page).getByRole("status").textContent();
      await press(ada.page, said ? "Save" : "Close");
      await ada.page.getByRole("dialog", { name: "Moderate" }).waitFor({ state: "detached" });
      if (await dialog(ada.page).isVisible()) await press(ada.page, "Close");
      assert(said?.includes(effect), said ?? "");
    });
  }
});

test("“Stop a spam wave” names the flooder whom it has not stopped", async (t) => {
  const { ada, bob, room } = await community(t);
  // An earlier spell of approval has made Bob an old member.
  for (const entry of ["approval", "open"] as const)
    await ada.api.call("set_rules", { room, entry });
  const late = await connect(t, await cluster.addUser(store, { name: "newcomer" }));
  await late.call("join", await ada.api.call("link", { room }));
  await late.call("send", { room, text: "hello" });
  for (const text of numbered(20)) await bob.api.call("send", { room, text });
  await shows(ada.page, ["hello", ...numbered(20)]);
  await ada.page.getByRole("button", { name: "Moderate" }).click();
  await press(ada.page, "Stop a spam wave");
  await ada.page.getByRole("dialog", { name: "Done, but" }).getByText(/Bob/).waitFor();
});
