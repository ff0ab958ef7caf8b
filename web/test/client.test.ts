import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import {
  Admin,
  Client,
  Rooms,
  type LedgerpostError,
  type Message,
  type Stamp,
} from "ledgerpost-web";
import { eventually, numbered, startCluster } from "./cluster.ts";
import { startProxy } from "./proxy.ts";

const cluster = await startCluster();
const { store, relay } = cluster;
const [near, far] = [await cluster.connect(relay), await cluster.connect(store)];

async function take(stream: AsyncGenerator<Message, never>, count: number) {
  const texts = [];
  while (texts.length < count) texts.push((await stream.next()).value.text);
  return texts;
}

test("a key makes two publishes one message, and bytes survive", async () => {
  const publish = () => near.publish("..", new Uint8Array([0, 255, 128]), { key: "once" });
  const [first, second] = [await publish(), await publish()];
  assert.equal(first.copies.length, 3);
  assert.equal(second.id, first.id);
  const { messages } = await far.history("..");
  assert.deepEqual(
    messages.map(({ id, base64 }) => [id, base64]),
    [[first.id, "AP+A"]],
  );
});

test("each lasting refusal has its code, and spares the connection", async () => {
  await assert.rejects(Client.connect({ ...relay, token: "wrong" }), { code: "unauthorized" });
  await assert.rejects(Client.connect({ ...relay, token: "two words" }), { code: "unauthorized" });
  await assert.rejects(near.publish("big", "x".repeat(2 << 20)), { code: "too_large" });
  await assert.rejects(near.publish("", "x"), { code: "invalid" });
  await assert.rejects(near.subscribe("a", { after: "nonsense" }), { code: "invalid" });
  const user = await cluster.addUser(relay, { name: "plain" });
  await assert.rejects(new Admin(user).peers(), { code: "forbidden" });
  await near.publish("half a pair \ud800", "x".repeat(64 << 10));
});

test("a call that is too large for a frame is refused, and the next one works", async (t) => {
  const rooms = await Rooms.connect(relay);
  t.after(() => rooms.close());
  await assert.rejects(rooms.call("rename", { name: "世".repeat(400_000) }), { code: "too_large" });
  await rooms.call("rename", { name: "Ada" });
});

test("a payload that is neither text nor bytes is refused, and not stored empty", async () => {
  for (const payload of [{ text: "hello" }, 5, new ArrayBuffer(3), new Uint16Array([1])])
    await assert.rejects(near.publish("untyped", payload as never), { code: "invalid" });
  assert.deepEqual((await near.history("untyped")).messages, []);
});

test("an address without its scheme is refused as invalid", async () => {
  for (const url of ["", new URL(relay.url).host, `localhost:${new URL(relay.url).port}`])
    await assert.rejects(Client.connect({ ...relay, url }), { code: "invalid" });
});

test("a proxy's own error is no lasting refusal", async (t) => {
  const proxy = createServer((_, response) => {
    response.writeHead(502, { connection: "close" }).end('{"error":"Bad Gateway"}');
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close());
  const url = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  await assert.rejects(Client.connect({ url, token: "t" }), { code: "disconnected" });
});

const stored = async (topic: string) => (await far.history(topic)).messages.map(({ text }) => text);

test("throttled publishes are retried, and keep their order", async () => {
  const client = await cluster.connect(
    await cluster.addUser(relay, { name: "slow", rate: 5, burst: 2 }),
  );
  const codes = new Set<string>();
  const publish = (text: string, index: number) =>
    client.publish("slow", text, {
      key: index % 2 ? text : undefined,
      onRetry: ({ code }) => codes.add(code),
    });
  await Promise.all(numbered(10).map(publish));
  assert(codes.has("throttled"));
  assert.deepEqual(await stored("slow"), numbered(10));
});

test("publishes do not wait for each other's answers", async (t) => {
  const proxy = await startProxy(t, relay);
  const client = await cluster.connect(proxy);
  proxy.dropsAnswers = true;
  const all = Promise.all(numbered(10).map((text) => client.publish("piped", text)));
  await eventually(async () => assert.deepEqual(await stored("piped"), numbered(10)));
  assert.equal(proxy.connections, 1);
  proxy.reset();
  await all;
  assert.deepEqual(await stored("piped"), numbered(10));
});

test("a retry after a sleep of eleven minutes is unconfirmed, and makes no second message", async (t) => {
  const proxy = await startProxy(t, relay);
  const client = await cluster.connect(proxy);
  const publish = (text: string) => client.publish("lapsed", text, { patienceMs: Infinity });
  proxy.dropsAnswers = true;
  const first = publish("answer lost");
  await eventually(async () => assert.deepEqual(await stored("lapsed"), ["answer lost"]));
  proxy.dropsRequests = true;
  const second = publish("request lost");
  await setImmediate();
  const now = Date.now.bind(Date);
  t.mock.method(Date, "now", () => now() + 11 * 60_000);
  proxy.reset();
  await Promise.all([first, second].map((it) => assert.rejects(it, { code: "unconfirmed" })));
  assert.deepEqual(await stored("lapsed"), ["answer lost"]);
});

test("a publish that the end of its connection overtakes is not called refused", async (t) => {
  const ends = {
    closed: (client: Client) => client.close(),
    "too long": (client: Client) =>
      assert.rejects(client.history("a", { after: "x".repeat(2 << 20), patienceMs: 0 })),
  };
  // Receipts are lost on the way, and nothing else is.
  const parse = JSON.parse;
  t.mock.method(JSON, "parse", (text: string): unknown =>
    text.startsWith('{"type":"published"') ? { type: "published", tag: -1 } : parse(text),
  );
  for (const [topic, end] of Object.entries(ends)) {
    const client = await cluster.connect(relay);
    const outcome = client.publish(topic, "stored").catch(({ code }: LedgerpostError) => code);
    await eventually(async () => assert.deepEqual(await stored(topic), ["stored"]));
    await end(client);
    client.close();
    assert.equal(await outcome, "unconfirmed", topic);
  }
});

test("a publish follows one that goes on with a saved stamp", async () => {
  let saved: Stamp | undefined;
  await near.publish("resumed", "first", { onStamp: (_, stamp) => (saved = stamp) });
  const client = await cluster.connect(relay);
  await client.publish("resumed", "first", { savedStamp: () => saved });
  await client.publish("resumed", "second");
  assert.deepEqual(await stored("resumed"), ["first", "second"]);
});

test("a publish is stored though the device's clock has been put ahead", async (t) => {
  const client = await cluster.connect(relay);
  const now = Date.now.bind(Date);
  t.mock.method(Date, "now", () => now() + 5000);
  assert.equal((await client.publish("ahead", "stored")).copies.length, 3);
});

test("a subscription's cursor resumes it through another node", async () => {
  const stream = await near.subscribe("saved");
  for (const text of numbered(3)) await far.publish("saved", text);
  assert.deepEqual(await take(stream, 1), numbered(1));
  const resumed = await far.subscribe("saved", { after: stream.cursor });
  assert.deepEqual(await take(resumed, 2), numbered(2, 1));
});

test("a stream and its publishes outlast a crash of their node", async () => {
  const stream = await near.subscribe("crash");
  const inFlight = numbered(20).map((text) => near.publish("crash", text));
  await inFlight[0];
  await cluster.crash(relay, async () => {
    inFlight.push(...numbered(10, 20).map((text) => near.publish("crash", text)));
    await Promise.all(numbered(10, 30).map((text) => far.publish("crash", text)));
  });
  await Promise.all(inFlight);
  assert.deepEqual((await take(stream, 40)).sort(), numbered(40).sort());
  await far.publish("crash", "last");
  assert.deepEqual(await take(stream, 1), ["last"]);
  assert.equal((await far.history("crash")).messages.length, 41);
});

test("a reader that falls far behind misses nothing", async () => {
  const [slow, prompt] = [await near.subscribe("flood"), await near.subscribe("flood")];
  for (let sent = 0; sent < 1200; sent += 100) {
    await Promise.all(numbered(100, sent).map((text) => far.publish("flood", text)));
    await take(prompt, 100);
  }
  assert.deepEqual((await take(slow, 1200)).sort(), numbered(1200).sort());
});

test("a stream ends with its signal, or with its token", async () => {
  const client = await cluster.connect(await cluster.addUser(relay, { name: "gone" }));
  const stop = new AbortController();
  const waiting = (await client.subscribe("quiet", { signal: stop.signal })).next();
  stop.abort();
  await assert.rejects(waiting, { name: "AbortError" });
  const ended = assert.rejects((await client.subscribe("quiet")).next(), { code: "unauthorized" });
  await cluster.revokeUser(relay, "gone");
  await ended;
});

test("the example bot answers ping", async (t) => {
  const args = ["--experimental-websocket", "--import=tsx", "examples/bot.ts"];
  const bot = spawn(process.execPath, [...args, relay.url, relay.token, "games"]);
  t.after(() => bot.kill());
  await Promise.race([once(bot.stdout, "data"), once(bot, "exit")]);
  await far.publish("games", "ping");
  await eventually(async () => {
    assert.deepEqual(
      (await far.history("games")).messages.map(({ text }) => text),
      ["ping", "pong"],
    );
  });
});

test("a try that never left the node does not tie its message to a wrong time", async (t) => {
  const user = await cluster.addUser(relay, { name: "early", rate: 1, burst: 1 });
  const client = await cluster.connect(user);
  await client.publish("early", "first");
  let refused: number | undefined;
  let sentAt = 0;
  // As if the node's clock were put back by an hour after it has throttled the second.
  // eslint-disable-next-line @typescript-eslint/unbound-method
  const { send } = WebSocket.prototype;
  t.mock.method(WebSocket.prototype, "send", function (this: WebSocket, text: string) {
    const frame = JSON.parse(text) as { stamp?: Stamp };
    if (frame.stamp && frame.stamp.sent_at === refused) frame.stamp.sent_at += 3.6e9;
    send.call(this, JSON.stringify(frame));
  });
  await client.publish("early", "second", {
    onStamp: (_, stamp) => (sentAt = stamp.sent_at),
    onRetry: () => (refused ??= sentAt),
  });
  assert.deepEqual(await stored("early"), ["first", "second"]);
});
