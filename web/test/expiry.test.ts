// A reader that comes back after its unread messages have expired is told so, in each client.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { BINARY, eventually, startCluster } from "./cluster.ts";

const cluster = await startCluster("--set=store.retention=3s");
const client = await cluster.connect(cluster.relay);
await client.publish("brief", "read");
const { newer: after } = await client.history("brief");
await client.publish("brief", "unread");
await eventually(async () => assert.deepEqual((await client.history("brief")).messages, []));

test("a page and a stream say that messages expired", async () => {
  assert.equal((await client.history("brief", { after })).expired, true);
  assert.equal((await client.history("brief")).expired, false);
  let told = 0;
  const stream = await client.subscribe("brief", { after, onExpired: () => told++ });
  await client.publish("brief", "later");
  assert.deepEqual([(await stream.next()).value.text, told], ["later", 1]);
});

test("the command line tells of expiry, through the Rust client", () => {
  const history = (...more: string[]) => {
    const args = ["history", "brief", "--config", cluster.relay.config, ...more];
    const { status, stderr } = spawnSync(BINARY, args, { encoding: "utf8" });
    assert.equal(status, 0, stderr);
    return stderr;
  };
  assert.match(history("--after", after), /may have expired/);
  assert.doesNotMatch(history(), /expired/);
});
