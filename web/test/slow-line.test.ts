// A topic's history on a line that is too slow for a whole page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { History } from "../src/chat/history.ts";
import { disconnected } from "../src/client/error.ts";
import { ANSWER_TIMEOUT_MS } from "../src/client/http.ts";
import type { Client, PageQuery } from "../src/client/index.ts";

test("a page that cannot arrive in time is asked for in smaller parts", async (t) => {
  let [now, messageMs] = [0, 1300];
  t.mock.method(performance, "now", () => now);
  const limits: number[] = [];
  const history = (_: string, { limit = 0 }: PageQuery) => {
    limits.push(limit);
    now += Math.min(limit * messageMs, ANSWER_TIMEOUT_MS);
    return limit * messageMs > ANSWER_TIMEOUT_MS
      ? Promise.reject(disconnected())
      : Promise.resolve({ messages: [], older: "more" });
  };
  // An ended topic does not retry by itself.
  const reader = { name: "a", signal: AbortSignal.abort(), hasStream: true, add: () => true };
  const topic = new History({ history } as unknown as Client, reader, () => undefined);
  for (let read = 0; read < 9; read++) {
    if (read === 4) messageMs = 1;
    await topic.loadOlder();
  }
  assert.deepEqual(limits, [50, 13, 4, 4, 4, 8, 16, 32, 50]);
});
