// Two relays that serve the same users, of which the one in use fails.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import type { Rooms } from "ledgerpost-web";
import { insist } from "../src/client/files.ts";
import { call } from "../src/client/http.ts";
import { browser, visit } from "./browser.ts";
import { composer, linkFor, reaches } from "./chat-page.ts";
import { BINARY, eventually, numbered, type Node } from "./cluster.ts";
import { startProxy } from "./proxy.ts";
import { choose, connect, input, me, press, say, shows, startNetwork } from "./rooms-page.ts";

const { cluster, store, relay: first } = await startNetwork("--nodes=5");
const second = cluster.fifth ?? assert.fail("there is no fifth node");
const sibling = (node: Node, ...words: string[]) =>
  execFileSync(BINARY, ["sibling", ...words, "--config", node.config]);
function addSecond(name: string) {
  sibling(first, "secret", join(cluster.dir, name), "--url", first.url);
  sibling(second, "add", join(cluster.dir, name), "--url", second.url);
  assert(sibling(first, "list").includes(second.id));
}
addSecond("secret");
const FAULTS = { killed: "crash", paused: "pause", "cut off": "partition" } as const;
let users = 0;

async function userWithRoom(t: TestContext) {
  const name = `user${++users}`;
  const user = await eventually(() => cluster.addUser(first, { name }));
  // Clients would leave it while it recovers from the last test's fault.
  await eventually(() => call(user, "siblings"));
  const rooms = await connect(t, user);
  const { room } = await rooms.call("create", { name: "Garden", kind: "public" });
  return { name, user, rooms, room };
}

const send = (rooms: Rooms, room: string, text: string) =>
  insist(() => rooms.call("send", { room, text, key: text }));
const texts = async (rooms: Rooms, room: string) =>
  (await insist(() => rooms.call("messages", { room }))).messages.map(({ text }) => text);

for (const [state, fault] of Object.entries(FAULTS)) {
  test(`a client goes on when its node is ${state}`, async (t) => {
    const { user, rooms, room } = await userWithRoom(t);
    const [client, other] = [await cluster.connect(user), await cluster.connect(store)];
    const stream = await client.subscribe(room);
    await send(rooms, room, "before");
    const { cursor: after } = await rooms.call("updates", {});
    await cluster[fault](first, async () => {
      await other.publish(room, "theirs");
      assert.equal((await stream.next()).value.text, "theirs");
      await client.publish(room, "ours");
      assert.equal((await stream.next()).value.origin, second.id);
      await send(rooms, room, "meanwhile");
      const { messages, rebuilt } = await insist(() => rooms.call("updates", { after }));
      assert(rebuilt && messages.some(({ text }) => text === "meanwhile"));
    });
    assert.deepEqual(await texts(rooms, room), ["before", "meanwhile"]);
    client.close();
  });

  test(`the page goes on, and loads again, while its node is ${state}`, async (t) => {
    const { user } = await userWithRoom(t);
    const page = await visit(t, linkFor(user), {}, [second.url]);
    await reaches(page, "Live");
    await choose(page, "Garden");
    await say(page, "before");
    await shows(page, ["before"]);
    await eventually(async () => assert(await page.evaluate(() => caches.match("assets/chat.js"))));
    await cluster[fault](first, async () => {
      await say(page, "meanwhile");
      await shows(page, ["before", "meanwhile"]);
      await page.reload();
      await shows(page, ["before", "meanwhile"]);
      await say(page, "after a reload");
      await shows(page, ["before", "meanwhile", "after a reload"]);
    });
  });
}

test("a message whose answer is lost is one message in a room, and unconfirmed in a topic", async (t) => {
  const { user, rooms: direct, room } = await userWithRoom(t);
  const proxy = await startProxy(t, first);
  const endpoint = { url: proxy.url, token: user.token };
  const [rooms, client] = [await connect(t, endpoint), await cluster.connect(endpoint)];
  const reader = await cluster.connect(store);
  const published = async () => (await reader.history(room)).messages.map(({ text }) => text);
  proxy.dropsAnswers = true;
  const sent = send(rooms, room, "once");
  const verdict = assert.rejects(client.publish(room, "once"), { code: "unconfirmed" });
  await eventually(async () => assert.deepEqual(await texts(direct, room), ["once"]));
  await eventually(async () => assert.deepEqual(await published(), ["once"]));
  await cluster.pause(first, async () => {
    assert.equal((await sent).origin, first.id);
    await verdict;
    await client.publish(room, "next");
    assert.deepEqual([await texts(rooms, room), await published()], [["once"], ["once", "next"]]);
  });
  client.close();
});

test("a reset link gives the same account, and the device is remembered", async (t) => {
  const { name, user } = await userWithRoom(t);
  const reset = ["user", "reset", name, "--json", "--config", first.config];
  const { code } = JSON.parse(execFileSync(BINARY, reset, { encoding: "utf8" })) as {
    code: string;
  };
  const page = await visit(t, `${second.url}/#reset=${code}`, {}, [first.url]);
  await page.getByRole("button", { name: "Get a new token" }).click();
  await page.getByRole("button", { name: "Continue" }).click();
  await choose(page, "Garden");
  const tab = await page.context().newPage();
  await tab.goto(second.url);
  await composer(tab).waitFor();
  await eventually(() => assert.rejects(cluster.connect(user), { code: "unauthorized" }));
});

test("while the first is down, tokens and links get true answers, and new links name the second", async (t) => {
  const { name, user } = await userWithRoom(t);
  const page = await visit(t, linkFor(user), {}, [second.url]);
  await choose(page, "Garden");
  await eventually(async () => assert(await page.evaluate(() => caches.match("assets/chat.js"))));
  await cluster.crash(first, async () => {
    await say(page, "meanwhile");
    await shows(page, ["meanwhile"]);
    await page.getByRole("button", { name: "Actions" }).click();
    await press(page, "Link");
    assert((await input(page, "Link").inputValue()).startsWith(`${second.url}/#message=`));

    const reset = ["user", "reset", name, "--json", "--config", second.config];
    const { code } = JSON.parse(execFileSync(BINARY, reset).toString()) as { code: string };
    await page.getByRole("alert").getByText("revoked").waitFor();
    assert(!(await page.evaluate(() => JSON.stringify(sessionStorage))).includes(user.token));
    await page.goto("about:blank");
    await page.goto(`${first.url}/#token=mistyped`);
    await page.getByRole("alert").getByText("unknown or revoked").waitFor();
    await page.goto("about:blank");
    await page.goto(`${first.url}/#reset=${code}`);
    await page.getByRole("button", { name: "Get a new token" }).click();
    await page.getByRole("button", { name: "Continue" }).click();
    await choose(page, "Garden");
    await shows(page, ["meanwhile"]);
  });
});

test("a failover keeps what has been read, and the reader's place", async (t) => {
  const { user, rooms, room } = await userWithRoom(t);
  const writer = await connect(t, await cluster.addUser(store, { name: "writer" }));
  await writer.call("join", await rooms.call("link", { room }));
  for (const text of numbered(90)) await send(writer, room, text);
  const there = await connect(t, { ...user, url: second.url });
  const unread = async (api: Rooms) => (await me(api)).rooms[0]?.unread;
  for (const api of [rooms, there])
    await eventually(async () => assert.equal(await unread(api), 90));
  const page = await visit(t, linkFor(user), {}, [second.url]);
  await choose(page, "Garden");
  const row = (text: string) => page.locator("main").getByText(text, { exact: true });
  await row("message 0").waitFor();
  await page.keyboard.press("Escape");
  await row("message 89").waitFor();
  await eventually(async () => assert.equal(await unread(rooms), 0));
  const isInView = () =>
    row("message 60").evaluate((it) => {
      const [{ top }, view] = [it, it.closest(".scroller")!].map((it) =>
        it.getBoundingClientRect(),
      ) as [DOMRect, DOMRect];
      return top >= view.top && top < view.bottom;
    });
  await row("message 60").evaluate((it) => it.scrollIntoView({ block: "center" }));
  await page.getByRole("button", { name: "Newest" }).waitFor();
  await row("message 60").evaluate((it) => it.classList.add("from-the-first"));
  await cluster.crash(first, async () => {
    await page.locator(".from-the-first").waitFor({ state: "detached" });
    await eventually(async () => assert(await isInView()));
    await eventually(async () => assert.equal(await unread(there), 0));
    assert(await isInView());
  });
});

test("a tab that is older than a sibling goes on through that", async (t) => {
  sibling(first, "remove", second.id);
  const { user, room } = await userWithRoom(t);
  // Its policy is breached once, which `visit` would not allow.
  const page = await browser.newPage({ locale: "en-US" });
  t.after(() => page.close());
  await page.goto(linkFor(user));
  await choose(page, "Garden");
  addSecond("next");
  await eventually(async () => assert(await page.evaluate(() => caches.match("assets/chat.js"))));
  await cluster.crash(first, async () => {
    await send(await connect(t, { ...user, url: second.url }), room, "meanwhile");
    await shows(page, ["meanwhile"]);
  });
});
