// The client inside a web app on another site, with the node behind a proxy's path.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { build } from "esbuild";
import type * as Library from "ledgerpost-web";
import { browser } from "./browser.ts";
import { startCluster } from "./cluster.ts";
import { startProxy } from "./proxy.ts";

const { relay } = await startCluster();

test("a page of another origin can make every kind of call, and read a refusal", async (t) => {
  const { outputFiles } = await build({
    entryPoints: ["src/client/index.ts"],
    bundle: true,
    globalName: "library",
    write: false,
  });
  const site = createServer((_, response) => response.end("<!doctype html><title>App</title>"));
  await once(site.listen(0, "127.0.0.1"), "listening");
  t.after(() => site.close().closeAllConnections());
  const page = await browser.newPage();
  await page.goto(`http://localhost:${(site.address() as AddressInfo).port}`);
  await page.addScriptTag({ content: outputFiles[0]?.text });

  const { url, token } = await startProxy(t, relay);
  const results = await page.evaluate(
    async (endpoint) => {
      const { Admin, Client } = (window as unknown as { library: typeof Library }).library;
      const client = await Client.connect(endpoint);
      const stream = await client.subscribe("app");
      const after = stream.cursor;
      await client.publish("app", "hello");
      const [update] = await client.updates([{ topic: "app", after }]);
      const refusal = await Client.connect({ ...endpoint, token: "wrong" }).catch(
        (error: unknown) => (error as Library.LedgerpostError).code,
      );
      return [
        (await stream.next()).value.text,
        update?.page?.messages[0]?.text,
        (await new Admin(endpoint).status()).id,
        refusal,
      ];
    },
    { url, token },
  );
  assert.deepEqual(results, ["hello", "hello", relay.id, "unauthorized"]);
});
