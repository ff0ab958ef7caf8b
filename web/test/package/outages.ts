// A user's program: `node outages.js NEAR FAR`, each an endpoint as JSON. When it prints a line, the
// test does that to the near node, and answers with a line.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { createInterface } from "node:readline/promises";
import { Client, fetchFile, LedgerpostError, Rooms, sendFile, type Endpoint } from "ledgerpost";

const [here, there] = process.argv.slice(2).map((it) => JSON.parse(it) as Endpoint);
assert(here && there);
const terminal = createInterface(process.stdin, process.stdout);
const ask = (fault: string) => terminal.question(`${fault}\n`);
const options = { patienceMs: 90_000 };
const [near, far] = [await Client.connect(here, options), await Client.connect(there, options)];
const stored = async () => (await far.history("outages")).messages.map(({ text }) => text);

const stream = await near.subscribe("outages");
await far.publish("outages", "before");
const heard = [(await stream.next()).value.text];
await ask("lose answers");
let retries = 0;
const retried = near.publish("outages", "retried", { onRetry: () => retries++ });
while (!(await stored()).includes("retried"));
await ask("kill");
await far.publish("outages", "meanwhile");
await ask("start");
await retried;
await far.publish("outages", "after");
while (heard.length < 4) heard.push((await stream.next()).value.text);
const all = ["before", "retried", "meanwhile", "after"];
assert(retries > 0);
assert.deepEqual(await stored(), all);
assert.deepEqual(heard.sort(), all.sort());

const [ada, bob] = [await Rooms.connect(here), await Rooms.connect(there)];
const { room } = await bob.call("create", { name: "Garden" });
await ada.call("join", await bob.call("link", { room }));
const data = randomBytes(200_000);
const message = await sendFile(ada, room, new Blob([data]), { name: "noise" });
assert(data.equals(Buffer.from(await (await fetchFile(bob, message)).arrayBuffer())));

// @ts-expect-error The types know that a message needs its text.
await assert.rejects(ada.call("send", { room }), LedgerpostError);
await assert.rejects(Client.connect({ ...there, token: "wrong" }), { code: "unauthorized" });
for (const it of [near, far, ada, bob, terminal]) it.close();
setTimeout(() => assert.fail("something keeps the process alive"), 20_000).unref();
