// The steps of tools/bugs/cases/rebuilt_node_signs_the_page_out.py.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { visit } from "../browser.ts";
import { composer, linkFor } from "../chat-page.ts";
import { BINARY, eventually, type Node } from "../cluster.ts";
import { choose, connect, say, shows, startNetwork } from "../rooms-page.ts";

const { cluster, relay: first } = await startNetwork("--nodes=5");
const second = cluster.fifth ?? assert.fail("there is no fifth node");
const sibling = (node: Node, ...words: string[]) =>
  execFileSync(BINARY, ["sibling", ...words, "--url", node.url, "--config", node.config]);
sibling(first, "secret", join(cluster.dir, "secret"));
sibling(second, "add", join(cluster.dir, "secret"));

async function kill(node: Node) {
  process.kill(node.pid, "SIGKILL");
  await eventually(() => assert.rejects(fetch(node.url)));
}

/** A node that has no users takes the lost one's address, as one does before `sibling add`. */
async function replaceFirst() {
  const { store } = cluster;
  await kill(store);
  const [config, host] = [readFileSync(store.config, "utf8"), new URL(first.url).host];
  writeFileSync(store.config, config.replace(/(\[api\][^]*?listen = ")[^"]*/, `$1${host}`));
  const child = spawn(BINARY, ["node", "--config", store.config], { stdio: "ignore" });
  child.unref();
  process.once("exit", () => child.kill("SIGKILL"));
  await eventually(() => fetch(first.url));
}

test("a page loads from a node that is being rebuilt", async (t) => {
  const user = await eventually(() => cluster.addUser(first, { name: "ada" }));
  await (await connect(t, user)).call("create", { name: "Garden", kind: "public" });
  const page = await visit(t, `${linkFor(user)}&remember`, {}, [second.url]);
  await choose(page, "Garden");
  await eventually(async () => assert(await page.evaluate(() => caches.match("assets/chat.js"))));
  await kill(first);
  await say(page, "meanwhile");
  await shows(page, ["meanwhile"]);

  if (!process.env.CONTROL) await replaceFirst();
  await page.reload();
  await composer(page).or(page.getByLabel("Token")).first().waitFor();
  const kept = await page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
  assert.deepEqual([kept.includes(user.token) ? "its token" : "no token"], ["its token"]);
  await shows(page, ["meanwhile"]);
});
