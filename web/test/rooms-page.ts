// A network, and people who use its rooms from the chat page.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { Rooms, type Endpoint, type RoomKind } from "ledgerpost-web";
import type { BrowserContextOptions, Page } from "playwright-core";
import { visit } from "./browser.ts";
import { composer, linkFor, reaches } from "./chat-page.ts";
import { eventually, startCluster, type Node } from "./cluster.ts";

export const dialog = (page: Page) => page.locator("dialog[open]");
export const press = (page: Page, name: string) =>
  dialog(page).getByRole("button", { name, exact: true }).click();
export const input = (page: Page, label: string) => dialog(page).getByLabel(label, { exact: true });
export const closed = (page: Page) => page.locator("dialog").waitFor({ state: "detached" });
export const stored = (page: Page) =>
  page.locator("main .message:not(.sending, .refused) .text").allTextContents();
export const shows = (page: Page, expected: string[]) =>
  eventually(async () => assert.deepEqual(await stored(page), expected));

export async function choose(page: Page, name: string | RegExp) {
  if (await page.locator(".menu[aria-expanded=false]").isVisible())
    await page.locator(".menu").click();
  await page.locator("nav").getByRole("button", { name }).click();
}

export async function roomMenu(page: Page, name: string) {
  await page.getByRole("button", { name: "Room", exact: true }).click();
  await press(page, name);
}

export async function say(page: Page, text: string) {
  await composer(page).fill(text);
  await composer(page).press("Enter");
}

export async function connect(t: TestContext, endpoint: Endpoint) {
  const rooms = await Rooms.connect(endpoint);
  t.after(() => rooms.close());
  return rooms;
}

export async function startNetwork(...flags: string[]) {
  const cluster = await startCluster(...flags);
  const { relay, store } = cluster;
  let users = 0;

  async function person(t: TestContext, node: Node, name: string, options?: BrowserContextOptions) {
    const user = await cluster.addUser(node, { name: `user${++users}` });
    const api = await connect(t, user);
    await api.call("rename", { name });
    const page = await visit(t, `${linkFor(user)}&topic=lobby`, options);
    await reaches(page, "Live");
    return { page, api, user, id: (await api.call("me", {})).account };
  }

  /** Ada owns the room and Bob is in it, on another node. Both have it on the screen. */
  async function pair(t: TestContext, kind: RoomKind, options?: BrowserContextOptions) {
    const [ada, bob] = [await person(t, relay, "Ada", options), await person(t, store, "Bob")];
    const { room } = await ada.api.call("create", { name: "Garden", kind });
    await bob.api.call("join", await ada.api.call("link", { room }));
    for (const { page } of [ada, bob]) {
      await choose(page, "Garden");
      await page.getByRole("heading", { name: "Garden" }).waitFor();
    }
    return { ada, bob, room };
  }

  /** Ada has invited Bob to a private room. */
  async function invited(t: TestContext) {
    const [ada, bob] = [await person(t, relay, "Ada"), await person(t, store, "Bob")];
    const { room } = await ada.api.call("create", { name: "Garden", kind: "private" });
    await ada.api.call("invite", { room, who: bob.id });
    return { ada, bob, room, invitation: await invitationOf(bob.api) };
  }

  return { cluster, relay, store, person, pair, invited };
}

export async function beginReply(page: Page) {
  await page.getByRole("button", { name: "Actions" }).click();
  await press(page, "Reply");
  await page.getByText("Replying to").waitFor();
}

export const me = (api: Rooms) => api.call("me", {});
export const invitationOf = (api: Rooms) =>
  eventually(async () => (await me(api)).invitations[0]?.id ?? assert.fail("none has come"));
