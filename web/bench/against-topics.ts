// Compares a room's message with a topic's, in the cluster that runs in DIR: the packets of all nodes, and the
// time to its acknowledgement. The last node sends, and the one before it must get every message.
//
//   node --experimental-websocket --import tsx bench/against-topics.ts DIR busy|quiet

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Rooms } from "ledgerpost-web";
import { call } from "../src/client/http.ts";

const RUNS = 3;
const [dir = ".", pace] = process.argv.slice(2);
/** A quiet room has a message every 6 s, so each private one needs a read. */
const [places, count, gap] = pace === "quiet" ? [20, 40, 300] : [1, 1000, 15];
const manifest = await readFile(`${dir}/cluster.json`, "utf8");
const { nodes } = JSON.parse(manifest) as { nodes: { api: string; token: string }[] };
const noise = (letters: number) => randomBytes(letters / 2).toString("hex");

async function person(node: number): Promise<{ rooms: Rooms; topics: Client }> {
  const { api: url, token: admin } = nodes.at(node) ?? assert.fail("the cluster is too small");
  const user = { name: `u${noise(16)}`, rate: 10_000 };
  const { token } = await call<{ token: string }>({ url, token: admin }, "users", user);
  return {
    rooms: await Rooms.connect({ url, token }),
    topics: await Client.connect({ url, token }),
  };
}

async function packets(): Promise<number> {
  const status = ({ api: url, token }: (typeof nodes)[number]) =>
    call<{ counters: { packets_sent: number } }>({ url, token }, "status");
  const all = await Promise.all(nodes.map(status));
  return all.reduce((sum, it) => sum + it.counters.packets_sent, 0);
}

type Send = (text: string) => Promise<unknown>;
const [ada, bob, awaited] = [
  await person(-1),
  await person(-2),
  new Set<string | null | undefined>(),
];

async function open(kind: "topic" | "public" | "private"): Promise<Send> {
  const name = noise(16);
  if (kind === "topic") {
    const messages = await bob.topics.subscribe(name);
    void (async () => {
      for await (const message of messages) awaited.delete(message.text);
    })();
    return (text) => ada.topics.publish(name, text);
  }
  const { room } = await ada.rooms.call("create", { name, kind });
  await bob.rooms.call("join", await ada.rooms.call("link", { room }));
  return (text) => ada.rooms.call("send", { room, text, key: Client.freshKey() });
}

async function follow(after: number): Promise<void> {
  for (;;) {
    const news = await bob.rooms.call("updates", { after, wait: true });
    news.messages.forEach((message) => awaited.delete(message.text));
    after = news.cursor;
  }
}

async function measure(kind: string, sends: Send[]): Promise<void> {
  const [before, start, pending] = [await packets(), performance.now(), [] as Promise<number>[]];
  while (pending.length < count) {
    for (const send of sends) {
      const [text, at] = [noise(250), performance.now()];
      awaited.add(text);
      pending.push(send(text).then(() => performance.now() - at));
      await sleep(Math.max(0, start + gap * pending.length - performance.now()));
    }
  }
  const times = (await Promise.all(pending)).sort((a, b) => a - b);
  const each = ((await packets()) - before) / count;
  for (let tries = 0; awaited.size; await sleep(100)) assert(++tries < 100, "a message is missing");
  const [p50, p99, worst] = [0.5, 0.99, 1].map((it) =>
    times[Math.ceil(it * count) - 1]?.toFixed(1),
  );
  console.log(`${kind}: ${each.toFixed(1)} packets, p50 ${p50}, p99 ${p99}, worst ${worst} ms`);
}

const kinds = new Map<string, Send[]>();
for (const kind of ["topic", "public", "private"] as const) {
  kinds.set(kind, await Promise.all(Array.from({ length: places }, () => open(kind))));
}
void follow((await bob.rooms.call("me", {})).cursor);
await sleep(6000);
for (let run = 0; run < RUNS; run++) {
  for (const [kind, sends] of kinds) await measure(kind, sends);
}
process.exit();
