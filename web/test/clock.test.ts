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

test("a greeting that waited sets nothing back, but two that agree do", (t) => {
  t.mock.method(performance, "now", () => 1000);
  assert.equal(greeted(HOUR, HOUR - 3e6, HOUR - 1e6).stamp().sent_at, HOUR);
  assert.equal(greeted(HOUR, HOUR - 1e6, HOUR - 1e6).stamp().sent_at, HOUR - 1e6);
});
