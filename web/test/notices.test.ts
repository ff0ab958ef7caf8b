// What a reader is shown of a stream's notices, against a node that is scripted.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Topic } from "../src/chat/topic.ts";
import type { Saved } from "../src/chat/saved.ts";
import type { Client } from "../src/client/index.ts";
import type { Link } from "../src/client/link.ts";
import { subscribe, type SubscribeOptions } from "../src/client/subscription.ts";
import { setImmediate } from "node:timers/promises";

const message = (n: number) => {
  const id = String(n).padStart(8, "0");
  return { id, sent_at: id, origin: "", sender: "", text: "" };
};

test("a cursor that comes alone does not end a hold-up", async () => {
  const answers = [
    { cursor: "start" },
    { notice: "interrupted", error: "unavailable", message: "too few keepers" },
    { cursor: "past a blocked message" },
    { cursor: "past another", message: message(1) },
  ];
  const link = { ask: () => ({ next: () => answers.shift(), end: () => undefined }) };
  const heard: unknown[] = [];
  const stream = await subscribe(link as unknown as Link, "topic", {
    onTrouble: (trouble) => heard.push(trouble?.code),
  });
  await stream.next();
  assert.deepEqual(heard, ["unavailable"]);
});

test("the chat page still tells of expiry once the message before it has been let go", async () => {
  const all = Array.from({ length: 1001 }, (_, n) => message(n));
  async function* stream({ onExpired }: SubscribeOptions) {
    yield all[0];
    onExpired?.();
    yield* all.slice(1);
    await new Promise(() => undefined);
  }
  const client = {
    identity: {},
    subscribe: (_: string, options: SubscribeOptions) => stream(options),
    history: () => Promise.resolve({ messages: all.slice(-200), older: "older" }),
  };
  const saved = {
    allUnsent: [],
    readTo: () => "cursor",
    shown: () => ({ ids: [], from: "" }),
    unseen: () => ({ messages: [], from: "" }),
    setUnseen: () => undefined,
  } as unknown as Saved;
  const topic = new Topic(client as unknown as Client, saved, "topic", () => undefined);
  await setImmediate();
  assert.equal(topic.messages.length, 200);
  assert(topic.gaps.has(null));
});
