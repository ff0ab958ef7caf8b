import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Endpoint } from "ledgerpost-web";
import type { BrowserContextOptions, Page } from "playwright-core";
import { assertFitsWidth, PHONE, visit } from "./browser.ts";
import { eventually, numbered, startCluster } from "./cluster.ts";

const cluster = await startCluster();
const { store, relay } = cluster;
const far = await cluster.connect(store);
const ada = await cluster.addUser(relay, { name: "ada" });

const HOSTILE = [
  `<img src=x onerror="document.title='owned'"><script>document.title='owned'</script>`,
  `"'></p><style>*{display:none}</style> &lt; \${1} javascript:alert(1)`,
  "\u202eright to left\u2066\u0000\u001b[31m",
  `Z${"\u030d\u0352".repeat(50)}`,
  "W".repeat(255),
  "__proto__",
  "../../v1/peers?a=%zz#b",
];

async function chat(
  t: TestContext,
  topic: string,
  user: Endpoint = ada,
  options?: BrowserContextOptions,
) {
  const page = await visit(t, `${String(user.url)}/#token=${user.token}`, options);
  await page.getByLabel("Message", { exact: true }).waitFor();
  await join(page, topic);
  return page;
}

async function join(page: Page, topic: string) {
  await page.keyboard.press("Control+k");
  await say(page, topic);
}

async function say(page: Page, text: string) {
  await page.keyboard.insertText(text);
  await page.keyboard.press("Enter");
}

const texts = (page: Page) => page.locator(".message .text").allTextContents();
const shows = (page: Page, expected: string[]) =>
  eventually(async () => assert.deepEqual(await texts(page), expected));
const publishAll = (topic: string, all: string[]) =>
  Promise.all(all.map((text) => far.publish(topic, text)));
const history = async (topic: string) =>
  (await far.history(topic, { limit: 500 })).messages.map(({ text }) => text ?? "");

test("a token is typed or linked, and never stays in the address", async (t) => {
  const page = await visit(t, relay.url);
  await page.getByLabel("Token").fill("wrong");
  await page.keyboard.press("Enter");
  await page.getByRole("alert").getByText("unknown or revoked").waitFor();
  await page.goto(`${relay.url}/#token=${ada.token}`);
  await page.getByText("Live").waitFor();
  assert.equal(page.url(), `${relay.url}/`);
  await page.reload();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();
  assert(
    !(await page.evaluate(() => JSON.stringify([localStorage, sessionStorage]))).includes(
      ada.token,
    ),
  );
});

test("the keyboard alone sends, switches channels and keeps drafts", async (t) => {
  const page = await chat(t, "#keys");
  await page.keyboard.type("two");
  await page.keyboard.press("Shift+Enter");
  await say(page, "lines");
  await page.getByText("Stored on 3 nodes").waitFor();
  await page.keyboard.type("a draft");
  await page.keyboard.press("Alt+ArrowUp");
  await far.publish("keys", "from afar");
  await page.getByLabel("1 unread").waitFor();
  await page.keyboard.press("Alt+ArrowDown");
  await page.keyboard.press("Enter");
  await shows(page, ["two\nlines", "from afar", "a draft"]);
  assert.deepEqual(await page.locator(".message code").allTextContents(), [store.id.slice(0, 8)]);
});

test("hostile messages, topics and names stay text, and fit a phone", async (t) => {
  const page = await chat(t, "hostile", ada, PHONE);
  const all = [...HOSTILE, "W".repeat(64 << 10), "\n".repeat(5000)];
  await publishAll("hostile", all);
  await shows(page, await history("hostile"));
  await assertFitsWidth(page);
  for (const topic of HOSTILE.map((text) => text.replace("\0", ""))) {
    await join(page, topic);
    await say(page, "here");
    await page.getByText("Stored on 3 nodes").waitFor();
    assert.equal(await page.locator("h1").textContent(), topic);
    assert.deepEqual(await history(topic), ["here"]);
    await assertFitsWidth(page);
  }

  // An honest node allows no such names, so they are put in on the way to the page.
  await page.routeWebSocket(/v1\/ws/, (socket) => {
    let index = 0;
    const rename = () => `"sender":${JSON.stringify(HOSTILE[index++ % HOSTILE.length])}`;
    socket
      .connectToServer()
      .onMessage((frame) => socket.send(String(frame).replace(/"sender":"admin"/g, rename)));
  });
  await page.reload();
  await page.getByRole("button", { name: "Channels" }).tap();
  await page.getByRole("button", { name: "hostile" }).tap();
  await eventually(async () => {
    assert.deepEqual(new Set(await page.locator(".sender").allTextContents()), new Set(HOSTILE));
  });
  await assertFitsWidth(page);
  assert.equal(await page.locator("main :is(img, script, style, a)").count(), 0);
  assert.equal(await page.title(), "Ledgerpost");
});

test("scrolling back reaches the start, and the reader keeps their place", async (t) => {
  await publishAll("long", numbered(160));
  const all = await history("long");
  const page = await chat(t, "long");
  await shows(page, all.slice(-50));
  const row = page.getByText(all[110] ?? "", { exact: true });
  const place = await row.evaluate((row) => {
    row.closest(".scroller")?.scrollTo(0, 0);
    return row.getBoundingClientRect().top;
  });
  await shows(page, all.slice(-100));
  await far.publish("long", "newest");
  await page.getByRole("button", { name: "1 new" }).waitFor();
  assert(Math.abs(((await row.boundingBox())?.y ?? 0) - place) < 60, "the row has moved");
  await eventually(async () => {
    await page.keyboard.press("PageUp");
    assert.deepEqual(await texts(page), [...all, "newest"]);
  });
  await page.getByText("no earlier messages").waitFor();
  await page.keyboard.press("Escape");
  await page.locator(".jump").waitFor({ state: "hidden" });
});

test("a busy channel lets old messages go, and can fetch them again", async (t) => {
  const page = await chat(t, "busy");
  await page.getByText("No messages yet").waitFor();
  for (let sent = 0; sent < 1100; sent += 100) await publishAll("busy", numbered(100, sent));
  await page.getByText("message 1099").waitFor();
  await eventually(async () => assert((await texts(page)).length < 1000));
  await eventually(async () => {
    await page.locator(".scroller").evaluate((scroller) => scroller.scrollTo(0, 0));
    assert.deepEqual((await texts(page)).sort(), numbered(1100).sort());
  });
});

test("a crash of the page's node leaves no gap and no duplicate", async (t) => {
  const page = await chat(t, "crash");
  await say(page, "before");
  await page.getByText("Stored on 3 nodes").waitFor();
  await cluster.crash(relay, async () => {
    await page.getByText("Reconnecting").waitFor();
    await say(page, "typed offline");
    await page.getByText("Retrying. The node cannot be reached").waitFor();
    await publishAll("crash", numbered(70));
  });
  await page.getByText("Stored on 3 nodes").nth(1).waitFor();
  await far.publish("crash", "after");
  const all = await history("crash");
  assert.equal(all.length, 73);
  await shows(page, all);
});

test("a refusal says why, and a retry makes one message", async (t) => {
  const page = await chat(t, "refusals");
  await say(page, "x".repeat(70_000));
  await page.getByText("Refused. A message holds at most 64 KiB").waitFor();
  await page.getByRole("button", { name: "Discard" }).click();
  await page.getByLabel("Message", { exact: true }).focus();
  await cluster.crash(store, async () => {
    await say(page, "needs three stores");
    await page.locator(".sending").waitFor();
    // Past the time for which the page retries by itself.
    await page.clock.setFixedTime(Date.now() + 60_000);
    await page.getByText("Not confirmed.").waitFor();
  });
  await page.getByRole("button", { name: "Retry" }).click();
  await page.getByText("Stored on 3 nodes").waitFor();
  await shows(page, ["needs three stores"]);
  assert.deepEqual(await history("refusals"), ["needs three stores"]);
});

test("a revoked user is told so", async (t) => {
  const page = await chat(t, "lobby", await cluster.addUser(relay, { name: "eve" }));
  await cluster.revokeUser(relay, "eve");
  await page.getByRole("status").getByText("Sign in again").waitFor();
});
