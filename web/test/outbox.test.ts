// The order of a topic's publishes, against a node that is scripted.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Clock, steadyTime } from "../src/client/clock.ts";
import { disconnected, LedgerpostError, wasUnsent } from "../src/client/error.ts";
import type { Link } from "../src/client/link.ts";
import { Outbox } from "../src/client/outbox.ts";
import type { Stamp } from "../src/client/types.ts";

for (const saves of [false, true]) {
  test(`messages keep their order when their stamps lapse unsent${saves ? ", saved" : ""}`, async () => {
    const clock = new Clock();
    clock.set(3.6e9, steadyTime());
    const stored: { base64: string; stamp: Stamp }[] = [];
    /** The node sends nothing on until this is set, and then takes only later stamps. */
    let lapsed: number | undefined = undefined;
    const link = {
      clock,
      rest: () => setImmediate(),
      async attemptStamped(request: () => (typeof stored)[number]) {
        const message = request();
        await setImmediate();
        if (!lapsed) throw new LedgerpostError("over_quota", "wait (this try was not sent)");
        if (message.stamp.sent_at <= lapsed) throw new LedgerpostError("invalid", "too old");
        stored.push(message);
      },
    };
    const outbox = new Outbox(link as unknown as Link, "topic", () => undefined);
    const publish = (text: string) => {
      let saved: Stamp | undefined;
      const onStamp = (_: string, stamp: Stamp) => (saved = stamp);
      return outbox.publish(text, Infinity, saves ? { onStamp, savedStamp: () => saved } : {});
    };
    const together = ["1", "2"].map(publish);
    await setImmediate();
    const later = ["3", "4"].map(publish);
    lapsed = clock.stamp().sent_at;
    await Promise.all([...together, ...later]);
    stored.sort((a, b) => a.stamp.sent_at - b.stamp.sent_at);
    assert.equal(stored.map(({ base64 }) => base64).join(), "1,2,3,4");
  });
}

test("a message that may be stored is not called unsent because a later try was", async () => {
  const causes = ["too few keepers"];
  const link = {
    clock: new Clock(),
    rest: () => setImmediate(),
    async attemptStamped(request: () => unknown) {
      request();
      await setImmediate();
      throw new LedgerpostError("unavailable", causes.pop() ?? "wait (this try was not sent)");
    },
  };
  const outbox = new Outbox(link as unknown as Link, "topic", () => undefined);
  const publish = () => outbox.publish("", performance.now() + 500, {});
  const [doubtful, unsent] = [publish(), publish()];
  await Promise.all([
    assert.rejects(doubtful, (error: LedgerpostError) => error.temporary && !wasUnsent(error)),
    assert.rejects(unsent, wasUnsent),
  ]);
});

test("messages that are behind an acknowledged one are stamped after it, in their order", async () => {
  const clock = new Clock();
  clock.set(3.6e9, steadyTime());
  const acknowledged = 3.6e9 + 7e6;
  const stored: { base64: string; stamp: Stamp; first_try: boolean }[] = [];
  const link = {
    clock,
    rest: () => setImmediate(),
    async attemptStamped(request: () => (typeof stored)[number]) {
      const message = request();
      await setImmediate();
      if (message.first_try) throw new LedgerpostError("invalid", "behind", acknowledged);
      stored.push(message);
    },
  };
  const outbox = new Outbox(link as unknown as Link, "topic", () => undefined);
  const publish = (text: string) => {
    let saved: Stamp | undefined;
    const onStamp = (_: string, stamp: Stamp) => (saved = stamp);
    return outbox.publish(text, Infinity, { onStamp, savedStamp: () => saved });
  };
  await Promise.all(["1", "2", "3"].map(publish));
  const leads = stored.map(({ base64, stamp }) => `${base64}: ${stamp.sent_at - acknowledged}`);
  assert.deepEqual(leads, ["1: 1", "2: 2", "3: 3"]);
});

interface Try {
  base64: string;
  stamp: Stamp;
  first_try: boolean;
}

/** `answer` gets what makes each try, and returns the try if it is stored. */
function scripted(answer: (send: () => Try) => Promise<Try>) {
  const [clock, stored] = [new Clock(), new Map<number, string>()];
  clock.set(3.6e9, steadyTime());
  const link = {
    clock,
    rest: () => setImmediate(),
    async attemptStamped(send: () => Try) {
      const { stamp, base64 } = await answer(send);
      stored.set(stamp.sent_at, base64);
    },
  };
  const outbox = new Outbox(link as unknown as Link, "topic", () => undefined);
  const history = () => [...stored].sort(([a], [b]) => a - b).map(([, text]) => text);
  return { outbox, history };
}

const behind = () => new LedgerpostError("invalid", "behind", 3.6e9 + 7e6);

test("a message that is told the time is not given up for an outage that is over", async (t) => {
  const now = performance.now.bind(performance);
  let tries = 0;
  const { outbox, history } = scripted(async (send) => {
    await setImmediate();
    if (++tries === 1) throw disconnected();
    const message = send();
    if (!message.first_try) return message;
    t.mock.method(performance, "now", () => now() + 60_000);
    throw behind();
  });
  await outbox.publish("1", now() + 30_000, {});
  assert.deepEqual(history(), ["1"]);
});

test("a message that is told the time keeps its stamp if a later one may be stored", async () => {
  const failures = [behind(), disconnected()];
  const { outbox, history } = scripted(async (send) => {
    const [message, failure] = [send(), failures.shift()];
    await setImmediate();
    if (failure) throw failure;
    return message;
  });
  await Promise.all(["1", "2"].map((text) => outbox.publish(text, Infinity, {})));
  assert.deepEqual(history(), ["1", "2"]);
});

test("a message that finds the connection back does not pass one that found it down", async () => {
  let tries = 0;
  const { outbox, history } = scripted(async (send) => {
    await setImmediate();
    if (++tries === 1) throw disconnected();
    return send();
  });
  await Promise.all(["1", "2"].map((text) => outbox.publish(text, Infinity, {})));
  assert.deepEqual(history(), ["1", "2"]);
});

test("when patience ends, only a message that has left is unconfirmed", async () => {
  let tries = 0;
  const { outbox } = scripted(async (send) => {
    if (++tries === 1) send();
    await setImmediate();
    throw disconnected();
  });
  const fails = (code: string) =>
    assert.rejects(outbox.publish("", performance.now() + 100, {}), { code, temporary: true });
  await Promise.all([fails("unconfirmed"), fails("disconnected")]);
});
