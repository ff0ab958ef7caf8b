// How the client reckons the node's clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Clock } from "../src/client/clock.ts";

const HOUR = 3.6e9;

function greeted(...times: number[]): Clock {
  const clock = new Clock();
  times.forEach((time) => clock.set(time));
  return clock;
}

test("a greeting that waited sets nothing back, but drift does", (t) => {
  let now = 1000;
  t.mock.method(performance, "now", () => now);
  const clock = greeted(HOUR, HOUR - 3e6, HOUR - 1e6, HOUR - 1e6);
  assert.equal(clock.stamp().sent_at, HOUR);
  now += 15_000;
  clock.set(HOUR + 15e6 - 5000);
  assert.equal(clock.stamp().sent_at, HOUR + 15e6 - 5000);
});
