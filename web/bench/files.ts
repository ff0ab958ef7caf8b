// Times files, and a message every 50 ms beside them, in the cluster that runs in DIR. The last node sends,
// and the one before it fetches.
//
//   npm run bench:files -- DIR RATE BYTES...

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { fetchFile, Rooms, sendFile } from "ledgerpost-web";
import { call } from "../src/client/http.ts";

const [dir = ".", rate = "100", ...sizes] = process.argv.slice(2);
const manifest = await readFile(`${dir}/cluster.json`, "utf8");
const { nodes } = JSON.parse(manifest) as { nodes: { api: string; token: string }[] };

async function person(node: number): Promise<Rooms> {
  const { api: url, token } = nodes.at(node) ?? assert.fail("the cluster is too small");
  const user = { name: `u${randomBytes(8).toString("hex")}`, rate: Number(rate) };
  return Rooms.connect({
    url,
    token: (await call<{ token: string }>({ url, token }, "users", user)).token,
  });
}

const [ada, bob, cy] = [await person(-1), await person(-2), await person(-1)];
const { room } = await ada.call("create", { name: "Files", kind: "public" });
for (const other of [bob, cy]) await other.call("join", await ada.call("link", { room }));

async function timed<T>(work: Promise<T>): Promise<[T, number]> {
  const start = performance.now();
  return [await work, Math.round(performance.now() - start)];
}

for (const size of sizes.map(Number)) {
  const [data, sends] = [randomBytes(size), [] as Promise<number>[]];
  const say = () =>
    timed(cy.call("send", { room, text: "hello" })).then(
      ([, ms]) => ms,
      () => Infinity,
    );
  const chat = setInterval(() => sends.push(say()), 50);
  const [message, up] = await timed(sendFile(ada, room, new Blob([data]), { name: "noise" }));
  clearInterval(chat);
  const times = (await Promise.all(sends)).sort((a, b) => a - b);
  const [blob, down] = await timed(fetchFile(bob, message));
  assert(data.equals(Buffer.from(await blob.arrayBuffer())));
  console.log(
    `${size} B: up ${up} ms, down ${down} ms; messages: median ${times[times.length >> 1]}, worst ${times.at(-1)}`,
  );
}
for (const rooms of [ada, bob, cy]) rooms.close();
