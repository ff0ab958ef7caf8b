// Uses the chat page as a person would.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { Endpoint } from "ledgerpost-web";
import type { BrowserContextOptions, Page } from "playwright-core";
import { visit } from "./browser.ts";
import { eventually } from "./cluster.ts";

export const linkFor = (user: Endpoint) => `${String(user.url)}/#token=${user.token}`;

export async function openChat(
  t: TestContext,
  topic: string,
  user: Endpoint,
  options?: BrowserContextOptions,
) {
  const page = await visit(t, `${linkFor(user)}&topic=lobby`, options);
  await composer(page).waitFor();
  await join(page, topic);
  return page;
}

export async function join(page: Page, topic: string) {
  await page.keyboard.press("Control+k");
  await say(page, topic);
}

export async function say(page: Page, text: string) {
  await page.keyboard.insertText(text);
  await page.keyboard.press("Enter");
}

export const composer = (page: Page) => page.getByLabel("Message", { exact: true });
export const joined = (page: Page) => page.locator("nav .topic").allTextContents();
export const texts = (page: Page) => page.locator(".message .text").allTextContents();
export const shows = (page: Page, expected: string[]) =>
  eventually(async () => assert.deepEqual(await texts(page), expected));
export const state = (page: Page) => page.locator("main .dot").textContent();
export const reaches = (page: Page, expected: string) =>
  eventually(async () => assert.equal(await state(page), expected));

/** Moves both of the device's clocks ahead, or only the one that a person can set. */
export const skipAhead = (page: Page, ms: number, clocks = ["Date", "performance"]) =>
  page.evaluate(
    `for (const clock of [${clocks.join()}]) {
      const now = clock.now.bind(clock);
      clock.now = () => now() + ${ms};
    }`,
  );

/** Leaves no room in the browser's storage. */
export const fillStorage = (page: Page) =>
  page.evaluate(`for (let size = 1 << 22, count = 0; size >= 1; ) {
    try { localStorage.setItem("filler " + count++, "x".repeat(size)); } catch { size >>= 1; }
  }`);

/** The fields of the WebSocket's frames that tests look at. */
export interface Frame {
  type: string;
  tag: number;
  topic?: string;
  key?: string;
  stamp?: { sent_at: number };
  now?: number;
  partial?: boolean;
  [field: string]: unknown;
}

/** Changes a frame in place. It returns false to lose the frame, and may `answer` it itself. */
type Filter = (frame: Frame, answer: (fields: object) => void) => boolean | void;

/** Stands between the page and its node, from the next load on. */
export async function intercept(page: Page, filters: { request?: Filter; answer?: Filter }) {
  await page.context().routeWebSocket(/v1\/ws/, (socket) => {
    const server = socket.connectToServer();
    for (const [from, to, filter] of [
      [socket, server, filters.request],
      [server, socket, filters.answer],
    ] as const) {
      from.onMessage((text) => {
        const frame = JSON.parse(String(text)) as Frame;
        const answer = (fields: object) =>
          socket.send(JSON.stringify({ tag: frame.tag, ...fields }));
        if (filter?.(frame, answer) !== false) to.send(JSON.stringify(frame));
      });
    }
  });
}

export const UNAVAILABLE = { type: "error", error: "unavailable", message: "too few keepers" };

/** The unsent messages that this tab finds in the browser's storage, each as it is sealed. */
export const savedUnsent = (page: Page) =>
  page.evaluate(() =>
    Object.entries<string>(localStorage).flatMap(([key, value]) =>
      / unsent /.test(key) ? value : [],
    ),
  );

export async function unsealedUnsent(page: Page, { token }: Endpoint): Promise<string> {
  // The key depends on the page's address, which the module reads once.
  Object.assign(globalThis, { location: { href: page.url() } });
  const seal = new (await import("../src/page/seal.ts")).Seal(token);
  return (await savedUnsent(page)).map((it) => seal.open(it)).join();
}

/** Another tab's writes take a moment to get here. */
export const findsUnsent = (page: Page, count: number) =>
  eventually(async () => assert.equal((await savedUnsent(page)).length, count));

/** What 0.3.0 files a token's entries under. */
export const oldMark = ({ token }: Endpoint) =>
  (Buffer.from(token).reduce((sum, byte) => Math.imul(sum, 257) + byte, 0) >>> 0).toString(36);
