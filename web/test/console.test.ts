import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { Admin } from "ledgerpost-web";
import { assertFitsWidth, PHONE, visit } from "./browser.ts";
import { BINARY, eventually, numbered, startCluster } from "./cluster.ts";
import { startProxy } from "./proxy.ts";

const cluster = await startCluster("--freeloaders=1", "--set=ledger.checkpoint_interval=1s");
const { store, relay, fifth: freeloader } = cluster;
const link = `${store.url}/console#token=${store.token}`;
const writer = await cluster.connect(relay);
await Promise.all(numbered(50).map((text) => writer.publish("work", text)));

test("the pages need no token, and carry a strict policy", async () => {
  for (const path of ["/", "/console", "/assets/chat.js"]) {
    const response = await fetch(store.url + path);
    assert.equal(response.status, 200);
    assert.match(response.headers.get("content-security-policy") ?? "", /^default-src 'none'/);
  }
  assert.equal((await fetch(`${store.url}/console/`)).url, `${store.url}/console`);
  assert.equal((await fetch(`${store.url}/v1/activity`)).status, 401);
});

test("a browser that has a page's file is not sent it again", async () => {
  const get = (tag: string) =>
    fetch(`${store.url}/assets/chat.js`, { headers: { "if-none-match": tag } });
  const first = await get('"other"');
  assert((await first.text()).length > 0);
  const second = await get(first.headers.get("etag") ?? "");
  assert.deepEqual([second.status, await second.text()], [304, ""]);
});

test("a user's token does not open the console", async (t) => {
  const { token } = await cluster.addUser(store, { name: "ada" });
  const page = await visit(t, `${store.url}/console#token=${token}`);
  await page.getByRole("alert").getByText("needs the admin token").waitFor();
});

test("work done before the page opens is on its chart", async (t) => {
  await eventually(async () => {
    const [finest] = await new Admin(store).activity();
    assert(finest?.buckets.some(({ gave }) => gave.store > 0));
  });
  const page = await visit(t, link, PHONE);
  await page.getByRole("img", { name: /gave [1-9][\d,]* units/ }).waitFor();
  await page.getByRole("button", { name: "24 h" }).tap();
  await page.locator(".bucket .store").first().waitFor({ state: "attached" });
  await page.getByRole("button", { name: relay.id.slice(0, 8) }).tap();
  await assertFitsWidth(page);
});

test("the console has this month's bytes, with those sent to users", async (t) => {
  const page = await visit(t, link, PHONE);
  await page.getByText(/^Sent in \d{4}-\d\d$/).waitFor();
  await page.locator(".day-bar .send").first().waitFor({ state: "attached" });
  await assertFitsWidth(page);
});

test("an exported statement verifies offline", async (t) => {
  await eventually(async () => {
    assert((await new Admin(store).peers()).find(({ id }) => id === relay.id)?.checkpoint);
  });
  const page = await visit(t, link);
  await page.getByRole("button", { name: relay.id.slice(0, 8) }).press("Enter");
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Export signed statement" }).press("Enter");
  const file = join(cluster.dir, "statement.json");
  await (await download).saveAs(file);
  const verdict = execFileSync(BINARY, ["statement", "verify", file], { encoding: "utf8" });
  assert.match(verdict, /^Valid/);
  assert(verdict.includes(relay.id) && verdict.includes(store.id));
});

test("a freeloader heads the list, with the reason and the remedy", async (t) => {
  assert(freeloader);
  const taker = await cluster.connect(freeloader, { patienceMs: 0 });
  const page = await visit(t, link);
  const first = page.locator(".neighbours tbody").first();
  await eventually(async () => {
    await Promise.allSettled(numbered(4).map((text) => taker.publish("greed", text.repeat(2000))));
    assert.match((await first.textContent()) ?? "", /Cut off|Throttled|Indebted/);
  });
  await first.getByRole("button", { name: freeloader.id.slice(0, 8) }).click();
  await first.getByText(/It must (work off|serve)/).waitFor();
  const account = (await first.locator(".account").textContent()) ?? "";
  const figure = (pattern: RegExp) => Number(pattern.exec(account)?.[1]?.replaceAll(",", "") ?? 0);
  assert(figure(/sign for (\d+)/) <= figure(/with ([\d,]+) unsigned/), account);
  const card = (name: string) =>
    page.locator(".card", { has: page.getByRole("heading", { name }) });
  await card("Operators").getByText("whether signed or not").waitFor();
  await card("Neighbours").getByText("only signed work").waitFor();
});

test("operators and users are shown by name with what they use, behind a proxy", async (t) => {
  const user = await cluster.addUser(store, { name: "W".repeat(32), quota: { publish: 1000 } });
  await (await cluster.connect(user)).publish("quota", "x".repeat(2000));
  const proxy = await startProxy(t, store);
  const page = await visit(t, `${proxy.url}/console/#token=${store.token}`, PHONE);
  const operator = page.locator(".operators tr", { hasText: relay.name });
  await eventually(async () => {
    assert.match((await operator.locator("td").nth(1).textContent()) ?? "", /^[1-9]/);
  });
  await page.locator(".users tr", { hasText: "WWW" }).getByText("Over quota").waitFor();
  await page.locator(".users").getByText("2.26 kB").waitFor();
  await assertFitsWidth(page);
});

test("a node that its neighbours refuse says so", async (t) => {
  assert(freeloader);
  const taker = await cluster.connect(freeloader, { patienceMs: 0 });
  const page = await visit(t, `${freeloader.url}/console#token=${freeloader.token}`);
  await eventually(async () => {
    await Promise.allSettled(numbered(4).map((text) => taker.publish("greed", text.repeat(2000))));
    assert.match((await page.locator("header .dot").first().textContent()) ?? "", /Cut off/);
  });
  const { standing } = await new Admin(freeloader).status();
  await page.getByRole("status").getByText(standing.remedy).waitFor();
  await page.getByText("Cuts us off").first().waitFor();
  // The stores that refuse it say for which causes.
  await (
    await visit(t, link)
  )
    .getByText(/^… as \w/)
    .first()
    .waitFor();
});

test("the console says when its node is down, and recovers", async (t) => {
  const page = await visit(t, link);
  const ready = page.getByText("Ready", { exact: true });
  await ready.waitFor();
  await cluster.crash(store, () => page.getByText("These figures are from").waitFor());
  await ready.waitFor();
});
