// The order of a topic's publishes, against a node that is scripted.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { disconnected, LedgerpostError, unsent, wasUnsent } from "../src/client/error.ts";
import type { Link } from "../src/client/link.ts";
import { Outbox, Producer, type PublishOptions } from "../src/client/outbox.ts";
import type { Stamp } from "../src/client/types.ts";

interface Try {
  type: string;
  base64: string;
  stamp?: Stamp;
  first_try?: boolean;
  sequence?: { number: number; floor: number; after?: number; first_run?: number };
}

/** `pass` gets what makes a try, and what has the node take it. It may lose the try, or its answer. */
function scripted(pass: (make: () => Try, take: (it: Try) => void) => Promise<void>) {
  const [times, stored] = [new Map<number, number>(), new Map<number, string>()];
  const node = { now: 1e9 };
  const take = ({ type, base64, stamp, sequence }: Try) => {
    node.now++;
    if (type === "hello") return;
    if (sequence && !times.has(sequence.number)) {
      const { after = 0, floor, number } = sequence;
      if (after >= floor && !times.has(after)) throw unsent(new LedgerpostError("overloaded", ""));
      times.set(number, node.now);
    }
    stored.set(stamp?.sent_at ?? times.get(sequence!.number)!, base64);
  };
  const link = {
    run: 7,
    identity: { node: "one" },
    rest: () => setImmediate(),
    async attempt(make: () => Try) {
      let now;
      await pass(make, (request) => (take(request), (now = node.now)));
      return { now, node: "one" };
    },
  };
  const outbox = new Outbox(link as unknown as Link, new Producer(), "topic", () => undefined);
  const history = () => [...stored].sort(([a], [b]) => a - b).map(([, text]) => text);
  return { outbox, history, node, link };
}

function saving(): PublishOptions {
  let saved: Stamp | undefined;
  return { onStamp: (_, stamp) => (saved = stamp), savedStamp: () => saved };
}

for (const share of [0, 0.3, 1]) {
  test(`messages are stored once and in order whatever is lost, if ${share} of them save stamps`, async () => {
    let state = 1;
    const chance = (odds: number) => (state = (state * 48271) % 2147483647) / 2147483647 < odds;
    const { outbox, history } = scripted(async (make, take) => {
      await setImmediate();
      if (chance(0.1)) throw unsent(disconnected());
      const request = make();
      if (chance(0.1)) throw unsent(new LedgerpostError("throttled", "wait"));
      if (chance(0.1)) throw disconnected();
      take(request);
      await setImmediate();
      if (chance(0.1)) throw disconnected();
    });
    const texts = Array.from({ length: 5000 }, (_, number) => String(number));
    const all = [];
    for (const text of texts) {
      all.push(outbox.publish(text, Infinity, chance(share) ? saving() : {}));
      if (chance(0.3)) await setImmediate();
    }
    await Promise.all(all);
    assert.deepEqual(history(), texts);
  });
}

test("only a retry of a try that may be stored names the node's run", async () => {
  const failures = [unsent(new LedgerpostError("throttled", "wait")), disconnected()];
  const runs: unknown[] = [];
  const { outbox } = scripted(async (make) => {
    runs.push(make().sequence?.first_run);
    await setImmediate();
    if (failures.length > 0) throw failures.shift()!;
  });
  await outbox.publish("", Infinity, {});
  assert.deepEqual(runs, [undefined, undefined, 7]);
});

test("messages keep their order when their saved stamps lapse unsent", async () => {
  let lapsed: number | undefined = undefined;
  const { outbox, history, node } = scripted(async (make, take) => {
    const request = make();
    await setImmediate();
    if (request.stamp && !lapsed) throw unsent(new LedgerpostError("over_quota", "wait"));
    if (request.stamp && request.stamp.sent_at <= lapsed!) throw new LedgerpostError("invalid", "");
    take(request);
  });
  const all = ["1", "2", "3"].map((text) => outbox.publish(text, Infinity, saving()));
  for (let turn = 0; turn < 10; turn++) await setImmediate();
  lapsed = node.now;
  await Promise.all(all);
  assert.deepEqual(history(), ["1", "2", "3"]);
});

test("a message that may be stored is not called unsent because a later try was", async () => {
  const causes = ["too few keepers"];
  const { outbox } = scripted(async (make) => {
    make();
    await setImmediate();
    throw new LedgerpostError("unavailable", causes.pop() ?? "wait (this try was not sent)");
  });
  const publish = () => outbox.publish("", performance.now() + 500, {});
  const [doubtful, unsent] = [publish(), publish()];
  await Promise.all([
    assert.rejects(doubtful, (error: LedgerpostError) => error.temporary && !wasUnsent(error)),
    assert.rejects(unsent, wasUnsent),
  ]);
});

test("a stamp that is behind an acknowledged message is renewed, though an outage used up the patience", async (t) => {
  const [now, acknowledged] = [performance.now.bind(performance), 2e9];
  let [tries, sentAt] = [0, 0];
  const { outbox, history } = scripted(async (make, take) => {
    await setImmediate();
    if (++tries === 1) throw disconnected();
    const request = make();
    if (!request.first_try) return take(request);
    t.mock.method(performance, "now", () => now() + 60_000);
    throw new LedgerpostError("invalid", "behind", acknowledged);
  });
  await outbox.publish("1", now() + 30_000, { onStamp: (_, stamp) => (sentAt = stamp.sent_at) });
  assert.deepEqual([history(), sentAt], [["1"], acknowledged + 1]);
});

test("messages that are behind an acknowledged one are stamped after it, in their order", async () => {
  const [acknowledged, leads] = [2e9, new Array<string>()];
  const { outbox } = scripted(async (make, take) => {
    const request = make();
    await setImmediate();
    if (request.first_try) throw new LedgerpostError("invalid", "behind", acknowledged);
    if (request.stamp) leads.push(`${request.base64}: ${request.stamp.sent_at - acknowledged}`);
    take(request);
  });
  await Promise.all(["1", "2", "3"].map((text) => outbox.publish(text, Infinity, saving())));
  assert.deepEqual(leads, ["1: 1", "2: 2", "3: 3"]);
});

test("a message that is told the time keeps its stamp if a later one may be stored", async () => {
  const failures = [new LedgerpostError("invalid", "behind", 2e9), disconnected()];
  const { outbox, history } = scripted(async (make, take) => {
    const request = make();
    const failure = request.stamp && failures.shift();
    await setImmediate();
    if (failure) throw failure;
    take(request);
  });
  await Promise.all(["1", "2"].map((text) => outbox.publish(text, Infinity, saving())));
  assert.deepEqual(history(), ["1", "2"]);
});

test("when patience ends, only a message that has left is unconfirmed", async () => {
  let tries = 0;
  const { outbox } = scripted(async (make) => {
    if (++tries === 1) make();
    await setImmediate();
    throw disconnected();
  });
  const fails = (code: string) =>
    assert.rejects(outbox.publish("", performance.now() + 100, {}), { code, temporary: true });
  await Promise.all([fails("unconfirmed"), fails("disconnected")]);
});

test("a key that one node may have stored goes to no sibling, in a later call either", async () => {
  const failures = [disconnected(), unsent(disconnected())];
  const { outbox, history, link } = scripted(async (make, take) => {
    const request = make();
    await setImmediate();
    if (failures.length > 0) throw failures.shift()!;
    take(request);
  });
  const publish = (key: string) => outbox.publish(key, 0, { key });
  await assert.rejects(publish("doubtful"), { code: "unconfirmed" });
  await assert.rejects(publish("unsent"), wasUnsent);
  await publish("stored");
  link.identity.node = "two";
  for (const key of ["doubtful", "stored"])
    await assert.rejects(publish(key), { code: "unconfirmed" });
  await publish("unsent");
  assert.deepEqual(history(), ["stored", "unsent"]);
});
