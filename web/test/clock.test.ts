// How the client reckons the node's clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Clock, steadyTime } from "../src/client/clock.ts";

const HOUR = 3.6e9;

test("a greeting that waited sets nothing back, but one that was asked for does", (t) => {
  let now = 1000;
  t.mock.method(performance, "now", () => now);
  const clock = new Clock();
  clock.set(HOUR, steadyTime());
  for (const waited of [3e6, 1e6, 1e6]) clock.set(HOUR - waited);
  assert.equal(clock.stamp().sent_at, HOUR);
  now += 15_000;
  clock.set(HOUR + 15e6 - 5000, steadyTime());
  assert.equal(clock.stamp().sent_at, HOUR + 15e6 - 5000);
});

test("a stamp lies within its publish, wherever the only greeting waited", async () => {
  for (const age of [0, 1.5e6]) {
    const clock = new Clock();
    const node = () => HOUR + steadyTime();
    const asked = steadyTime() - 1.5e6;
    clock.set(node() - age, asked);
    const start = node();
    await clock.approach(steadyTime());
    const stamp = clock.stamp();
    assert(start <= stamp.sent_at && stamp.sent_at < node() + 2e6);
    await clock.pass(stamp);
    assert(stamp.sent_at < node());
  }
});

test("greetings that nobody asked for put no stamp further and further ahead", (t) => {
  let now = 1000;
  t.mock.method(performance, "now", () => now);
  const clock = new Clock();
  clock.set(HOUR + steadyTime(), steadyTime());
  for (; now < 3.6e6; now += 15_000) clock.set(HOUR + steadyTime());
  assert.equal(clock.stamp().sent_at, HOUR + steadyTime());
});

test("a reply follows a question from a fast clock, in that topic alone and not from a wild one", (t) => {
  t.mock.method(performance, "now", () => 1000);
  const clock = new Clock();
  clock.set(HOUR, steadyTime());
  const ahead = (seconds: number) => new Date(HOUR / 1000 + seconds * 1000).toISOString();
  clock.observe({ topic: "fast", sent_at: ahead(3) });
  clock.observe({ topic: "wild", sent_at: ahead(600) });
  const reply = clock.stamp("fast").sent_at;
  assert(HOUR + 3e6 < reply && reply < clock.stamp("fast").sent_at);
  assert(["other", "wild"].every((topic) => clock.stamp(topic).sent_at < HOUR + 1000));
});
