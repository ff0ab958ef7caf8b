// The npm package, installed outside the checkout as docs/clients.md says.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cp, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test, type TestContext } from "node:test";
import { browser } from "./browser.ts";
import { eventually, PATIENCE_MS, startCluster } from "./cluster.ts";
import { startProxy } from "./proxy.ts";

const root = join(import.meta.dirname, "../..");
const page = await readFile(join(root, "docs/clients.md"), "utf8");
const example = (language: string) =>
  page.split("## TypeScript")[1]?.split(`\`\`\`${language}\n`)[1]?.split("```")[0] ??
  assert.fail(`the page has no ${language}`);

const scratch = await mkdtemp(join(tmpdir(), "ledgerpost-package-"));
after(() => rm(scratch, { recursive: true }));
const [cwd, CHECKOUT] = [join(scratch, "app"), join(scratch, "checkout")];
// What `npm test` sets would point the user's npm at this project.
const env = Object.fromEntries(
  Object.entries(process.env).filter(([name]) => !name.startsWith("npm_")),
);
const shell = (script: string) =>
  execFileSync("bash", ["-ec", script], { cwd, env: { ...env, CHECKOUT }, encoding: "utf8" });

// The page's `npm ci` gets a copy, which is gone before the package is used.
const filter = (path: string) => !/\/(node_modules|dist)$/.test(path);
await cp(join(root, "web"), join(CHECKOUT, "web"), { recursive: true, filter });
await cp(join(root, "LICENSE"), join(CHECKOUT, "LICENSE"));
await cp(join(import.meta.dirname, "package"), cwd, { recursive: true });
await writeFile(join(cwd, "package.json"), "{}");
await writeFile(join(cwd, "bot.ts"), example("ts"));
shell(example("sh"));
await rm(CHECKOUT, { recursive: true });
shell("npm install typescript@5 @types/node@20");
shell("npx tsc --strict --module nodenext --target es2022 --lib es2022 bot.ts outages.ts");

const cluster = await startCluster();
const { store, relay } = cluster;

/** Runs Node.js with no flags. */
function run(t: TestContext, ...args: string[]) {
  const program = spawn(process.execPath, args, {
    cwd,
    env: { LEDGERPOST_API: relay.url, LEDGERPOST_TOKEN: relay.token },
    stdio: ["pipe", "pipe", "inherit"],
    timeout: PATIENCE_MS,
  });
  t.after(() => program.kill());
  return program;
}

test("the page's bot answers ping from another node", async (t) => {
  run(t, "bot.js");
  const far = await cluster.connect(store);
  await eventually(async () => {
    await far.publish("lobby", "ping");
    assert((await far.history("lobby")).messages.some(({ text }) => text === "pong"));
  });
});

test("a program's stream and publish outlast a restart, and it exits once it has closed", async (t) => {
  const proxy = await startProxy(t, relay);
  const program = run(t, "outages.js", JSON.stringify(proxy), JSON.stringify(store));
  const exit = once(program, "exit");
  const lines = createInterface(program.stdout)[Symbol.asyncIterator]();
  const hear = async (line: string) => assert.equal((await lines.next()).value, line);
  await hear("lose answers");
  proxy.dropsAnswers = true;
  program.stdin.write("done\n");
  await hear("kill");
  await cluster.crash(relay, async () => {
    program.stdin.write("done\n");
    await hear("start");
  });
  proxy.reset();
  program.stdin.write("done\n");
  assert.deepEqual(await exit, [0, null]);
});

test("a browser imports the package's files as they are", async (t) => {
  const folder = join(cwd, "node_modules/ledgerpost");
  const { exports } = JSON.parse(await readFile(join(folder, "package.json"), "utf8")) as {
    exports: { default: string };
  };
  const app = `<!doctype html><script type="module">
    import { Client } from "${exports.default}";
    const client = await Client.connect(${JSON.stringify({ url: store.url, token: store.token })});
    const stream = await client.subscribe("browser");
    await client.publish("browser", "hello, 世界");
    document.body.innerHTML = "<p>" + (await stream.next()).value.text;
  </script>`;
  const site = createServer(({ url = "" }, response) => {
    void readFile(join(folder, url)).then(
      (script) => response.writeHead(200, { "content-type": "text/javascript" }).end(script),
      () => response.writeHead(200, { "content-type": "text/html; charset=utf-8" }).end(app),
    );
  });
  await once(site.listen(0, "127.0.0.1"), "listening");
  t.after(() => site.close().closeAllConnections());
  const tab = await browser.newPage();
  await tab.goto(`http://localhost:${(site.address() as AddressInfo).port}`);
  assert.equal(await tab.textContent("p", { timeout: PATIENCE_MS }), "hello, 世界");
});
