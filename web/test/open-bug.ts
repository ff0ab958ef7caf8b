// Tests that are expected to fail. The README's known issues describe their bugs.

import assert, { AssertionError } from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { eventually } from "./cluster.ts";

/** A mended page would be right by then. A slower one still counts as wrong, and so fails no run. */
const GRACE_MS = 3000;

/** `arrange` must succeed. It returns a check of the right behaviour, which must fail an assertion. */
export function openBug(name: string, arrange: (t: TestContext) => Promise<() => unknown>): void {
  test(`expected to fail: ${name}`, async (t) => {
    const check = await arrange(t);
    const error = await eventually(check, GRACE_MS).then(
      () => assert.fail("it passes: make it a plain test, and take it out of the known issues"),
      (error: unknown) => error,
    );
    if (!(error instanceof AssertionError)) throw error;
    t.diagnostic(`got ${JSON.stringify(error.actual)}`);
  });
}
