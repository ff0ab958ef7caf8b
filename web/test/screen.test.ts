// What is on the screen is true, and stays where it is.

import assert from "node:assert/strict";
import { test } from "node:test";
import { sendFile } from "ledgerpost-web";
import type { Page } from "playwright-core";
import { visit } from "./browser.ts";
import {
  composer,
  intercept,
  linkFor,
  openChat,
  reaches,
  shows as lists,
  UNAVAILABLE,
  type Frame,
} from "./chat-page.ts";
import { eventually, numbered } from "./cluster.ts";
import {
  choose,
  closed,
  dialog,
  input,
  invitationOf,
  press,
  roomMenu,
  say,
  shows,
  startNetwork,
} from "./rooms-page.ts";

const { cluster, relay, store, person, pair } = await startNetwork();

/** Answers those of the page's calls about rooms for which `answer` has fields. */
async function standIn(page: Page, answer: (frame: Frame) => object | false) {
  await page.routeWebSocket(/v1\/chat/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((text) => {
      const frame = JSON.parse(String(text)) as Frame;
      const fields = answer(frame);
      if (fields) socket.send(JSON.stringify({ type: frame.type, tag: frame.tag, ...fields }));
      else server.send(text);
    });
  });
  await page.reload();
  await page.getByRole("heading", { name: "Garden" }).waitFor();
}

test("a direct room says so for as long as the other person gets nothing", async (t) => {
  const [ada, bob] = [await person(t, relay, "Ada"), await person(t, store, "Bob")];
  const warning = ada.page.getByText("They have not accepted");
  const { room } = await ada.api.call("direct", { who: bob.id });
  await choose(ada.page, new RegExp(bob.id.slice(0, 8)));
  await say(ada.page, "hello");
  await shows(ada.page, ["hello"]);
  await warning.waitFor();
  await bob.api.call("accept", { invitation: await invitationOf(bob.api) });
  await warning.waitFor({ state: "detached" });
  await bob.api.call("leave", { room });
  await warning.waitFor();
});

test("an unsent message stands under its writer's name, and one who is banned cannot send it again", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await ada.api.call("send", { room, text: "from Ada" });
  let isDown = true;
  await standIn(bob.page, ({ type }) => type === "send" && isDown && UNAVAILABLE);
  await shows(bob.page, ["from Ada"]);
  await say(bob.page, "from Bob");
  await bob.page.getByText("Retrying.").waitFor();
  assert.deepEqual(await bob.page.locator(".message .sender").allTextContents(), ["Ada", "Bob"]);
  await ada.api.call("remove", { room, who: bob.id, ban: true });
  await bob.page.getByText("You have been banned").waitFor();
  isDown = false;
  await bob.page.getByText("Unconfirmed.").waitFor();
  assert.equal(await bob.page.getByRole("button", { name: "Send again" }).count(), 0);
});

test("a tab that is open sends what a closed one has left, unasked", async (t) => {
  const { ada, bob } = await pair(t, "public");
  const other = await ada.page.context().newPage();
  await other.goto(linkFor(ada.user));
  await choose(other, "Garden");
  await standIn(ada.page, ({ type }) => type === "send" && UNAVAILABLE);
  await say(ada.page, "last words");
  await ada.page.getByText("Retrying.").waitFor();
  await ada.page.close();
  await shows(bob.page, ["last words"]);
});

test("a retried message is on the screen once, at every moment", async (t) => {
  const { ada } = await pair(t, "public");
  let tries = 0;
  await standIn(ada.page, ({ type }) => type === "send" && tries++ % 2 === 0 && UNAVAILABLE);
  await ada.page.evaluate(`window.counts = [0]; new MutationObserver(() => {
    const count = document.querySelectorAll(".message").length;
    if (count !== counts.at(-1)) counts.push(count);
  }).observe(document.body, { childList: true, subtree: true })`);
  for (let count = 1; count <= 10; count++) {
    await say(ada.page, `message ${count - 1}`);
    await shows(ada.page, numbered(count));
  }
  assert.deepEqual(await ada.page.evaluate("counts"), [...Array(11).keys()]);
});

test("an open picture goes with its message, or with its room", async (t) => {
  const { ada, bob, room } = await pair(t, "private");
  const picture = new Blob([new Uint8Array(await bob.page.screenshot())]);
  for (const end of [
    (message: string) => ada.api.call("delete", { room, message }),
    () => ada.api.call("purge", { room, who: ada.id }),
    () => ada.api.call("remove", { room, who: bob.id }),
  ]) {
    const { id } = await sendFile(ada.api, room, picture, { name: "garden.png" });
    await bob.page.locator(".file").click();
    await dialog(bob.page).locator("canvas").waitFor();
    await end(id);
    await closed(bob.page);
  }
});

test("a channel's live messages stay as they came, and a reload gives history's order", async (t) => {
  const page = await openChat(t, "crossed", relay);
  let [holds, held] = [false, 0];
  await intercept(page, {
    answer: (frame) => {
      if (!holds || frame.type !== "published") return;
      Object.assign(frame, UNAVAILABLE);
      held++;
    },
  });
  await page.reload();
  await reaches(page, "Live");
  const [bob, eve] = [
    await cluster.connect(store),
    await cluster.connect(await cluster.addUser(store, { name: "eve" })),
  ];
  const earlier = { sent_at: 1000 * Date.now() - 1e6, salt: 0 };
  await bob.publish("crossed", "second");
  await lists(page, ["second"]);
  await eve.publish("crossed", "first", { savedStamp: () => earlier });
  await lists(page, ["second", "first"]);
  await page.reload();
  await lists(page, ["first", "second"]);
  await reaches(page, "Live");

  holds = true;
  await say(page, "mine");
  await eventually(() => assert(held > 0));
  await bob.publish("crossed", "theirs");
  await lists(page, ["first", "second", "theirs", "mine"]);
  holds = false;
  await page.getByText("Stored on 3 nodes").waitFor();
  await lists(page, ["first", "second", "theirs", "mine"]);
});

test("the list of members and the suggestions for a mention have every page of them", async (t) => {
  const { ada } = await pair(t, "public");
  const member = (name: string, digit: string) => ({
    account: digit.repeat(64),
    name,
    mention: `@${name}`,
    role: "member",
  });
  const [zoe, abe] = [member("Zoe", "1"), member("Abe", "2")];
  await standIn(
    ada.page,
    ({ type, after }) =>
      type === "members" && {
        links: 0,
        members: [after ? abe : zoe],
        next: after ? null : zoe.account,
      },
  );
  await composer(ada.page).fill("@ab");
  await ada.page.getByRole("group", { name: "People" }).getByText("Abe").waitFor();
  await roomMenu(ada.page, "Members");
  await eventually(async () =>
    assert.deepEqual(await dialog(ada.page).locator(".sender").allTextContents(), ["Abe", "Zoe"]),
  );
});

test("what cannot be sent stays where it was typed, and the footer follows a new name", async (t) => {
  const { ada } = await pair(t, "public");
  await say(ada.page, "x".repeat(60_001));
  assert.equal((await composer(ada.page).inputValue()).length, 60_001);
  await composer(ada.page).fill("short");
  await ada.page.getByRole("button", { name: "Send", exact: true }).click();
  await shows(ada.page, ["short"]);
  await ada.page.getByRole("button", { name: "Actions" }).click();
  await press(ada.page, "Edit");
  await input(ada.page, "Its text").fill("  ");
  await press(ada.page, "Save");
  await dialog(ada.page).getByText("A message needs text").waitFor();
  await press(ada.page, "Close");
  const file = { name: "large", mimeType: "text/plain", buffer: Buffer.alloc(26e6) };
  await ada.page.locator("input[type=file]").setInputFiles(file);
  await ada.page.locator(".upload").getByRole("button", { name: "Discard" }).waitFor();
  assert.equal(await ada.page.getByRole("button", { name: "Retry" }).count(), 0);
  await ada.api.call("rename", { name: "Lovelace" });
  await ada.page.locator("footer").getByText("Lovelace").waitFor();
});

test("a link to a room outlasts a reload of the sign-in page", async (t) => {
  const { ada, room } = await pair(t, "public");
  const { link } = await ada.api.call("link", { room });
  const page = await visit(t, `${store.url}/#join=${link}`);
  await page.getByLabel("Token").waitFor();
  await page.reload();
  await page.getByLabel("Token").fill((await cluster.addUser(store, { name: "late" })).token);
  await page.keyboard.press("Enter");
  await press(page, "Join");
  await page.getByRole("heading", { name: "Garden" }).waitFor();
  assert.equal(new URL(page.url()).hash, "");
});

test("a room that was on the screen is shown again while the node is down", async (t) => {
  const { ada, room } = await pair(t, "public");
  const { id } = await ada.api.call("send", { room, text: "deleted" });
  await ada.api.call("send", { room, text: "kept" });
  await shows(ada.page, ["deleted", "kept"]);
  await choose(ada.page, /lobby/);
  await ada.api.call("delete", { room, message: id });
  await ada.api.call("rename", { name: "Lovelace" });
  await ada.page.locator("footer").getByText("Lovelace").waitFor();
  await cluster.crash(relay, async () => {
    await reaches(ada.page, "Offline");
    await choose(ada.page, "Garden");
    await shows(ada.page, ["kept"]);
    assert.equal(await ada.page.getByText("Loading…").count(), 0);
  });
});
