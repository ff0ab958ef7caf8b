// Notifications on the chat page. A server on loopback stands in for the push service: it decrypts what
// the node sends, and hands that to the service worker through the DevTools protocol.

import assert from "node:assert/strict";
import { createECDH, randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { chromium, type Page } from "playwright-core";
import { assertFitsWidth, executablePath, PHONE } from "./browser.ts";
import { eventually } from "./cluster.ts";
import { choose, dialog, input, press, startNetwork } from "./rooms-page.ts";

const ece = createRequire(import.meta.url)("http_ece") as {
  decrypt(body: Buffer, keys: object): Buffer;
};
const { pair, person, relay } = await startNetwork(
  '--set=api.notifications.allowed_networks=["127.0.0.1/32"]',
);

/** Returns the address of the mock, which the page gets in place of its browser's push service. */
async function mockPushService(t: TestContext, page: Page): Promise<string> {
  const [privateKey, authSecret] = [createECDH("prime256v1"), randomBytes(16)];
  const keys = {
    p256dh: privateKey.generateKeys("base64url"),
    auth: authSecret.toString("base64url"),
  };
  const [tools, { origin }] = [await page.context().newCDPSession(page), new URL(page.url())];
  let registrationId = "";
  tools.on("ServiceWorker.workerRegistrationUpdated", ({ registrations }) => {
    registrationId = registrations[0]?.registrationId ?? registrationId;
  });
  await tools.send("ServiceWorker.enable");
  const server = createServer((request, response) => {
    void buffer(request).then(async (body) => {
      const data = ece.decrypt(body, { version: "aes128gcm", privateKey, authSecret }).toString();
      await tools.send("ServiceWorker.deliverPushMessage", { origin, registrationId, data });
      response.writeHead(201).end();
    });
  }).listen(0, "127.0.0.1");
  t.after(() => void server.close());
  await once(server, "listening");
  const endpoint = `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
  await page.addInitScript(`{
    const push = {
      endpoint: "${endpoint}",
      toJSON: () => (${JSON.stringify({ keys })}),
      unsubscribe: async () => delete localStorage.push,
    };
    PushManager.prototype.getSubscription = async () => (localStorage.push ? push : null);
    PushManager.prototype.subscribe = async (it) => ((localStorage.push = it.applicationServerKey), push);
  }`);
  await page.reload();
  return endpoint;
}

async function openSettings(page: Page) {
  await page.locator("main .bar").waitFor();
  await choose(page, "Your account");
  await press(page, "Notifications");
}

const theSwitch = (page: Page, checked: boolean) => page.getByRole("switch", { checked });

/**
 * Chromium saves a notification and then displays it, and a `getNotifications` in between erases the
 * record for good. So the worker shows each under a lock, which `shows` takes too.
 */
async function lockNotifications(page: Page) {
  const worker = await eventually(
    () => page.context().serviceWorkers()[0] ?? assert.fail("no worker has started"),
  );
  await worker.evaluate(`{
    const show = registration.showNotification.bind(registration);
    registration.showNotification = (...all) => navigator.locks.request("shown", () => show(...all));
  }`);
}

const shows = (page: Page, expected: string[]) =>
  eventually(async () => {
    const shown = await page.evaluate(async () => {
      const registration = await navigator.serviceWorker.ready;
      const all = await navigator.locks.request("shown", () => registration.getNotifications());
      return all.map(({ title, body }) => `${title}: ${body}`);
    });
    assert.deepEqual(shown, expected);
  });

test("a push from another node's message is shown, opens that message, and ends at a sign-out", async (t) => {
  const { ada, bob, room } = await pair(t, "private", { ...PHONE, permissions: ["notifications"] });
  const { page } = ada;
  await mockPushService(t, page);
  await page.getByRole("button", { name: "Room", exact: true }).click();
  await dialog(page).getByLabel("Notify me of").selectOption("All messages");
  await eventually(async () =>
    assert.equal((await ada.api.call("me", {})).rooms[0]?.notify, "all"),
  );
  await press(page, "Close");
  await choose(page, "lobby");
  await openSettings(page);
  await theSwitch(page, false).click();
  await theSwitch(page, true).waitFor();
  await assertFitsWidth(page);
  assert.equal(await page.evaluate("localStorage.push"), (await ada.api.call("push_key", {})).key);
  await press(page, "Close");
  await lockNotifications(page);

  await bob.api.call("send", { room, text: "<b>beans</b>" });
  await shows(page, ["Bob in Garden: <b>beans</b>"]);
  // The protocol has no call that clicks one, and a made-up event may not focus a window.
  await page.context().serviceWorkers()[0]?.evaluate(`
    registration.getNotifications().then(([notification]) => {
      const click = new NotificationEvent("notificationclick", { notification });
      dispatchEvent(Object.assign(click, { waitUntil: (it) => it.catch(() => {}) }));
    })`);
  await page.getByText("<b>beans</b>").waitFor();
  await bob.api.call("direct", { who: ada.id });
  await shows(page, ["Bob: Would like to write to you"]);

  await choose(page, "Sign out");
  await page.getByLabel("Token").waitFor();
  assert.deepEqual((await ada.api.call("subscriptions", {})).subscriptions, []);
  assert.equal(await page.evaluate("localStorage.push"), undefined);
  await shows(page, []);
});

test("the switch says why it stays off and outlasts a reload, and a webhook shows its secret", async (t) => {
  const { page, api } = await person(t, relay, "Ada", { permissions: [] });
  const url = await mockPushService(t, page);
  await openSettings(page);
  await theSwitch(page, false).click();
  await page.getByText("does not allow notifications").waitFor();
  await page.context().grantPermissions(["notifications"]);
  await theSwitch(page, false).click();
  await theSwitch(page, true).waitFor();
  await page.reload();
  await openSettings(page);
  await theSwitch(page, true).click();
  await theSwitch(page, false).waitFor();

  await input(page, "Webhook URL").fill(url);
  await press(page, "Add a webhook");
  const secret = await input(page, "The secret that signs this webhook").inputValue();
  assert.equal(secret, (await api.call("add_webhook", { url })).secret);
  await press(page, "Remove");
  await eventually(async () =>
    assert.deepEqual((await api.call("subscriptions", {})).subscriptions, []),
  );
});

test("the browser finds nothing in the chat page that keeps it from being installed", async (t) => {
  // The other tests' contexts are incognito, where nothing can be installed.
  const context = await chromium.launchPersistentContext("", { executablePath });
  t.after(() => context.close());
  const page = await context.newPage();
  await page.goto(relay.url);
  const tools = await context.newCDPSession(page);
  const { errors, manifest } = await tools.send("Page.getAppManifest");
  assert.deepEqual([errors, manifest.startUrl], [[], `${relay.url}/`]);
  const { installabilityErrors } = await tools.send("Page.getInstallabilityErrors");
  assert.deepEqual(
    installabilityErrors.map(({ errorId }) => errorId),
    [],
  );
});
