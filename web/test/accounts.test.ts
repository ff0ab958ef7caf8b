// What the browser keeps belongs to one account, and not to its name.

import assert from "node:assert/strict";
import { createCipheriv, createHash, randomBytes } from "node:crypto";
import { test } from "node:test";
import type { Endpoint } from "ledgerpost-web";
import type { Page } from "playwright-core";
import { visit } from "./browser.ts";
import {
  composer,
  fillStorage,
  join,
  joined,
  linkFor,
  oldMark,
  openChat,
  reaches,
} from "./chat-page.ts";
import { eventually, startCluster } from "./cluster.ts";

const cluster = await startCluster();
const { relay } = cluster;
const SECRET = "a-private-channel";

const storage = (page: Page) => page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));

async function signIn(page: Page, user: Endpoint) {
  await page.goto("about:blank");
  await page.goto(linkFor(user));
  await reaches(page, "Live");
}

async function signOut(page: Page) {
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();
}

for (const isTicked of [true, false]) {
  const [box, tab] = isTicked ? ["left ticked", "in"] : ["unticked", "out"];
  test(`with "Remember" ${box}, a new tab is signed ${tab}`, async (t) => {
    const user = await cluster.addUser(relay, { name: `signed-${tab}` });
    const page = await visit(t, relay.url);
    await page.getByLabel("Token").fill(user.token);
    if (!isTicked) await page.getByLabel("Remember").uncheck();
    await page.getByRole("button", { name: "Sign in" }).click();
    await reaches(page, "Live");
    const other = await page.context().newPage();
    await other.goto(relay.url);
    await (isTicked ? reaches(other, "Live") : other.getByLabel("Token").waitFor());
    assert.equal((await storage(other)).includes(user.token), isTicked);
  });
}

test("a sign-out leaves no channel's name, and only the same token brings them back", async (t) => {
  const first = await cluster.addUser(relay, { name: "ada" });
  const page = await openChat(t, SECRET, first);
  await page.getByText("No messages yet").waitFor();
  await page.keyboard.type("a draft");
  await signOut(page);
  assert.doesNotMatch(await storage(page), /private|draft/);
  await signIn(page, first);
  assert.deepEqual(await joined(page), ["lobby", SECRET]);
  await signOut(page);

  await cluster.revokeUser(relay, "ada");
  await signIn(page, await cluster.addUser(relay, { name: "ada" }));
  assert.deepEqual(await joined(page), []);
  assert.doesNotMatch(await storage(page), /private/);
});

test("a tab that is still connecting at a sign-out is signed out too", async (t) => {
  const user = await cluster.addUser(relay, { name: "hal" });
  const page = await visit(t, relay.url);
  await page.getByLabel("Token").fill(user.token);
  await page.getByRole("button", { name: "Sign in" }).click();
  await reaches(page, "Live");
  const tab = await page.context().newPage();
  const held: (() => void)[] = [];
  await tab.routeWebSocket(/v1\/ws/, (socket) => {
    socket.connectToServer().onMessage((frame) => held.push(() => socket.send(frame)));
  });
  await tab.goto(relay.url);
  await eventually(() => assert(held.length > 0));
  await signOut(page);
  await eventually(async () => assert.match(await storage(tab), /sign-outs/));
  held.forEach((send) => send());
  await tab.getByLabel("Token").waitFor();
  assert(!(await storage(tab)).includes(user.token));
});

test("a new account of the same name gets nothing, though the first never signed out", async (t) => {
  const page = await openChat(t, SECRET, await cluster.addUser(relay, { name: "bob" }));
  await cluster.revokeUser(relay, "bob");
  await page.getByLabel("Token").waitFor();
  await signIn(page, await cluster.addUser(relay, { name: "bob" }));
  assert.deepEqual(await joined(page), []);
});

test("a page that came over plain HTTP seals the channels too", async (t) => {
  const user = await cluster.addUser(relay, { name: "cy" });
  const page = await openChat(t, SECRET, user);
  await page.addInitScript(`Object.defineProperty(window, "isSecureContext", { value: false });
    delete Crypto.prototype.subtle;`);
  await signIn(page, user);
  await signOut(page);
  assert.doesNotMatch(await storage(page), /private/);
  await signIn(page, user);
  assert.deepEqual(await joined(page), ["lobby", SECRET]);
});

test("a tab that is closed leaves no channel's name in the browser", async (t) => {
  const page = await openChat(t, SECRET, await cluster.addUser(relay, { name: "gus" }));
  const next = await page.context().newPage();
  await next.goto(relay.url);
  await next.getByLabel("Token").waitFor();
  await page.close();
  await eventually(async () =>
    assert(!/private/.test(await next.evaluate(() => JSON.stringify(localStorage)))),
  );
});

for (const form of ["own", "sealed"]) {
  test(`the channels that 0.3.0 left as ${form} are taken over, and nothing of that stays`, async (t) => {
    const user = await cluster.addUser(relay, { name: form });
    const list = JSON.stringify({ topics: ["one", SECRET] });
    const secret = createHash("sha256").update(`ledgerpost vault ${user.token}`).digest();
    const [nonce, plain] = [randomBytes(12), JSON.stringify([["channels", list]])];
    const cipher = createCipheriv("aes-256-gcm", secret, nonce);
    const copy = Buffer.concat([nonce, cipher.update(plain), cipher.final(), cipher.getAuthTag()]);
    const key = `ledgerpost.${form} / ${oldMark(user)}`;
    const entry =
      form === "own" ? { [`${key} channels`]: list } : { [key]: copy.toString("base64") };
    const page = await visit(t, relay.url);
    await page.evaluate((entry) => void Object.assign(localStorage, entry), entry);
    await signIn(page, user);
    assert(!(await page.evaluate(() => Object.keys(localStorage).join())).includes(key));
    await signOut(page);
    await signIn(page, user);
    assert.deepEqual(await joined(page), ["one", SECRET]);
  });
}

test("a full storage does not keep a user signed in", async (t) => {
  const page = await openChat(t, SECRET, await cluster.addUser(relay, { name: "ed" }));
  await reaches(page, "Live");
  await fillStorage(page);
  await signOut(page);
  assert.doesNotMatch(await storage(page), /private/);
});

test("a channel that finds no room in the storage is refused, and no other opens", async (t) => {
  const page = await openChat(t, SECRET, await cluster.addUser(relay, { name: "flo" }));
  await reaches(page, "Live");
  await fillStorage(page);
  await join(page, `another ${SECRET}`);
  assert.equal(await page.locator("h1").textContent(), SECRET);
  const joiner = page.getByLabel("Join a topic");
  assert.match(await joiner.evaluate((it: HTMLInputElement) => it.validationMessage), /is full/);
});

test("channels and drafts that earlier releases filed under the name are taken over", async (t) => {
  const page = await visit(t, relay.url);
  await page.evaluate((topic) => {
    localStorage.setItem("ledgerpost.channels.v1 di", JSON.stringify({ topics: ["one", topic] }));
    sessionStorage.setItem("ledgerpost.open di #", topic);
    sessionStorage.setItem(`ledgerpost.draft di #${topic}`, "a draft");
  }, SECRET);
  await signIn(page, await cluster.addUser(relay, { name: "di" }));
  assert.deepEqual(await joined(page), ["one", SECRET]);
  assert.equal(await composer(page).inputValue(), "a draft");
  await signOut(page);
  assert.doesNotMatch(await storage(page), /private/);
});

for (const [name, isOpen] of [
  ["open", true],
  ["closed", false],
] as const) {
  test(`a revocation while the page is ${name} clears what a sign-out does`, async (t) => {
    const user = await cluster.addUser(relay, { name });
    const page = await visit(t, relay.url);
    await page.getByLabel("Token").fill(user.token);
    await page.getByLabel("Remember").check();
    await page.getByRole("button", { name: "Sign in" }).click();
    await reaches(page, "Live");
    await join(page, SECRET);
    await page.getByText("No messages yet").waitFor();
    await page.keyboard.type("a draft");
    if (!isOpen) await page.goto("about:blank");
    await cluster.revokeUser(relay, name);
    const traces = new RegExp(`private|draft|${user.token}`);
    if (isOpen) {
      await page.getByRole("alert").getByText("revoked").waitFor();
      assert.doesNotMatch(await page.content(), traces);
      await eventually(async () => assert.doesNotMatch(await storage(page), traces));
    }
    await page.goto(relay.url);
    await page.getByLabel("Token").waitFor();
    assert.doesNotMatch(await storage(page), traces);
  });
}
