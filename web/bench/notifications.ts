// Times a room's sends and its webhooks, in the cluster that runs in DIR and may call loopback. All users are
// on its last node. Each of three rounds has no webhooks, and then one for each user at each level.
//
//   node --experimental-websocket --import tsx bench/notifications.ts DIR USERS

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import type { RoomNotification, Rooms } from "ledgerpost-web";
import { call } from "../src/client/http.ts";

const [MESSAGES, INTERVAL_MS] = [100, 100];
const [dir = ".", count = "100"] = process.argv.slice(2);
const manifest = await readFile(`${dir}/cluster.json`, "utf8");
const { nodes } = JSON.parse(manifest) as { nodes: { api: string; token: string }[] };
const { api: url, token } = nodes.at(-1) ?? assert.fail("the cluster is empty");

async function person(): Promise<Rooms["call"]> {
  const name = `u${randomBytes(8).toString("hex")}`;
  const user = await call<{ token: string }>({ url, token }, "users", { name });
  return (type, fields) => call({ url, token: user.token }, `chat/${type}`, fields as object);
}

const spread = (times: number[]) =>
  [0.5, 0.99]
    .map((part) => times.sort((a, b) => a - b)[Math.ceil(part * times.length) - 1]?.toFixed(1))
    .join(" / ");

const delays = new Map<unknown, number>();
const server = createServer((request, response) => {
  void json(request).then((body) => {
    const id = request.headers["webhook-id"];
    assert(!delays.has(id));
    delays.set(id, performance.now() - Number((body as RoomNotification).data.text));
    response.end();
  });
}).listen(0, "127.0.0.1");
await once(server, "listening");
const hook = { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/` };

const [ada, users] = [await person(), [] as Rooms["call"][]];
const { room } = await ada("create", { name: "Busy", kind: "public" });
const link = await ada("link", { room });
while (users.length < Number(count)) users.push(await person());
for (const user of users) await user("join", link);

for (const round of [1, 2, 3]) {
  for (const level of [undefined, "mentions", "all"] as const) {
    for (const user of users) {
      const { id } = await user("add_webhook", hook);
      await (level ? user("notify", { room, level }) : user("remove_subscription", { id }));
    }
    const sends: Promise<number>[] = [];
    while (sends.length < MESSAGES) {
      await sleep(INTERVAL_MS);
      const start = performance.now();
      sends.push(ada("send", { room, text: String(start) }).then(() => performance.now() - start));
    }
    const times = spread(await Promise.all(sends));
    const expected = level === "all" ? MESSAGES * users.length : 0;
    while (delays.size < expected) await sleep(INTERVAL_MS);
    assert.equal(delays.size, expected);
    console.log(
      `${round} ${level ?? "no webhooks"}: p50 / p99 of sends ${times} ms, of ${expected} webhooks ${spread([...delays.values()])} ms`,
    );
    delays.clear();
  }
}
server.close();
