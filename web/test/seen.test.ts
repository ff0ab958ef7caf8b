// What a subscription remembers, to drop repeats.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Seen } from "../src/client/seen.ts";

function forgets(perSecond: number): boolean {
  const seen = new Seen();
  const add = (number: number) => {
    const [time, ahead] = [(1000 * number) / perSecond, number % 1000 === 999 ? 120_000 : 0];
    return seen.add({ id: String(number), sent_at: new Date(time + ahead).toISOString() }, time);
  };
  const numbers = [...Array(160_000).keys()];
  assert.ok(numbers.every(add));
  return numbers.slice(40_000).some(add);
}

test("a busy topic's last minute is remembered, and a quiet one's past is not", () => {
  assert.deepEqual([forgets(2000), forgets(100)], [false, true]);
});
