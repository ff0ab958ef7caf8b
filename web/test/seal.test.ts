// The key of what the browser keeps.

import assert from "node:assert/strict";
import { scryptSync } from "node:crypto";
import { test } from "node:test";

const href = "http://node.example/";
Object.assign(globalThis, { location: { href } });
const { Seal } = await import("../src/page/seal.ts");

test("a guess at a token that an operator chose takes 64 MB of work", () => {
  const cost = { N: 2 ** 16, r: 8, maxmem: 2 ** 27 };
  const secret = scryptSync("hunter2", `ledgerpost vault ${href}`, 38, cost);
  const [seal, other] = [new Seal("hunter2"), new Seal("hunter3")];
  assert.equal(seal.mark, secret.subarray(32).toString("base64"));
  const sealed = seal.close("a-private-channel");
  assert.deepEqual([seal.open(sealed), other.open(sealed)], ["a-private-channel", undefined]);
});
