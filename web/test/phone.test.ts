// An organiser does her work on a small phone, by touch alone, among the longest names.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { assertFitsWidth, PHONE, visit } from "./browser.ts";
import { composer, linkFor, reaches } from "./chat-page.ts";
import { closed, dialog, input, say, shows, startNetwork } from "./rooms-page.ts";

const { relay, store, person, pair } = await startNetwork();
const LONG_NAME = "W".repeat(64);
const LONG_TITLE = "M".repeat(64);

/** Nothing in a dialog or a form sticks out sideways, is squeezed, or is too small to touch. */
async function assertUsable(page: Page) {
  await assertFitsWidth(page);
  const misfits = await page.locator(":is(dialog[open], .sign-in) :visible").evaluateAll((all) =>
    all.flatMap((it) => {
      const { left, right, width, height } = it.getBoundingClientRect();
      const frame = it.closest("dialog, .sign-in")?.getBoundingClientRect();
      const isTarget = it.matches("button, select, summary, .check");
      const faults = [
        frame && (left < frame.left || right > frame.right) && "sticks out",
        it.matches("code, [type=checkbox]") && width < height && "is squeezed",
        // The least size of a target in WCAG 2.2.
        isTarget && Math.min(width, height) < 24 && "is too small",
      ];
      return faults.filter(Boolean).map((fault) => `${it.outerHTML} ${String(fault)}`);
    }),
  );
  assert.deepEqual(misfits, []);
}

/** Taps each button in turn, in the dialog if one is open. */
async function tap(page: Page, ...names: (string | RegExp)[]) {
  for (const name of names) {
    const within = page.locator("dialog[open], body:not(:has(dialog[open]))");
    const button = within.getByRole("button", { name, exact: true });
    await button.waitFor();
    await assertUsable(page);
    await button.tap();
  }
}

async function fromMenu(page: Page, ...names: (string | RegExp)[]) {
  await page.locator(".menu").tap();
  await tap(page, ...names);
}

async function copy(page: Page, label: string) {
  const text = await page.getByLabel(label, { exact: true }).inputValue();
  await assertUsable(page);
  return text;
}

async function send(page: Page, text: string) {
  await composer(page).fill(text);
  await tap(page, "Send");
}

test("a sign-up link is made, used and closed on phones", async (t) => {
  const admin = await visit(t, linkFor(relay), PHONE);
  await fromMenu(admin, "Your account", "Sign-up links");
  await input(admin, "How many people may use it").fill("20");
  await tap(admin, "Make a link");
  const link = await copy(admin, "Sign-up link");

  const page = await visit(t, link, PHONE);
  await page.getByLabel("Your name").fill(`${LONG_NAME}W`);
  await tap(page, "Sign up");
  await page.getByRole("alert").getByText("64").waitFor();
  await page.getByLabel("Your name").fill(LONG_NAME);
  await tap(page, "Sign up");
  await tap(page, "Continue");
  await reaches(page, "Live");
  const nextTab = await page.context().newPage();
  await nextTab.goto(relay.url);
  await fromMenu(nextTab, "Your account");
  assert.equal(await copy(nextTab, "Name"), LONG_NAME);

  await tap(admin, "Close");
  await fromMenu(admin, "Your account", "Sign-up links", "Close all sign-up links");
  await closed(admin);
  const late = await visit(t, link, PHONE);
  await late.getByLabel("Your name").fill("Late");
  await tap(late, "Sign up");
  await late.getByText("used up").waitFor();
  await assertUsable(late);
});

test("direct messages are asked for, accepted and answered on phones", async (t) => {
  const ada = await person(t, relay, LONG_NAME, PHONE);
  const bob = await person(t, store, "بوب", PHONE);
  await fromMenu(bob.page, "Your account");
  const id = await copy(bob.page, "Your account id, for those who want to invite you");
  await tap(bob.page, "Close");
  await fromMenu(ada.page, "Add a room");
  // A phone's keyboard adds a space after what is pasted.
  await input(ada.page, "Account id").fill(`${id} `);
  await tap(ada.page, "Ask for direct messages");
  await closed(ada.page);
  await send(ada.page, "just for you");

  await fromMenu(bob.page, /request/, "Accept");
  await shows(bob.page, ["just for you"]);
  await send(bob.page, "شكرا");
  await shows(ada.page, ["just for you", "شكرا"]);
});

test("an owner on a phone promotes, demotes, bans and unbans a member", async (t) => {
  const { ada, bob, room } = await pair(t, "announcements", PHONE);
  await bob.api.call("rename", { name: LONG_NAME });
  await ada.api.call("describe", { room, name: LONG_TITLE });
  const change = async (role: string, ...names: string[]) => {
    await tap(ada.page, "Room", "Members", new RegExp(`${role}$`), ...names);
  };
  await change("member", "Make moderator");
  await say(bob.page, "news");
  await shows(ada.page, ["news"]);
  await change("moderator", "Make member");
  await composer(bob.page).waitFor({ state: "hidden" });

  await change("member");
  await dialog(ada.page).getByText("Ban them").tap();
  await tap(ada.page, "Remove from the room");
  await bob.page.getByText("You have been banned").waitFor();
  await change("banned", "Unban");
  await closed(ada.page);
  await bob.api.call("join", await ada.api.call("link", { room }));
});

test("a device for one room is added and revoked on a phone", async (t) => {
  const { ada } = await pair(t, "private", PHONE);
  const { room } = await ada.api.call("create", { name: LONG_TITLE });
  await ada.api.call("send", { room, text: "for the tablet" });
  await fromMenu(ada.page, LONG_TITLE);
  await fromMenu(ada.page, "Your account", "Devices");
  await input(ada.page, "Its name").fill("W".repeat(32));
  for (const label of ["Only some rooms", LONG_TITLE, "Read-only"])
    await dialog(ada.page).getByText(label).tap();
  await tap(ada.page, "Add a device");

  const tablet = await visit(t, await copy(ada.page, "Open this on the device"), PHONE);
  await fromMenu(tablet, LONG_TITLE);
  await shows(tablet, ["for the tablet"]);
  assert.equal(await tablet.getByText("Garden").count(), 0);
  await tap(ada.page, "Revoke");
  await tablet.getByText("revoked").first().waitFor();
  await assertUsable(tablet);
});

test("an account is exported on a phone, and imported on one of another node", async (t) => {
  const { ada, bob } = await pair(t, "private", PHONE);
  await send(ada.page, "old node");
  await shows(bob.page, ["old node"]);
  await fromMenu(ada.page, "Your account", "Move to another node", "Export");
  const exported = await copy(ada.page, "Your exported account");

  const { page } = await person(t, store, "Nobody", PHONE);
  await fromMenu(page, "Your account", "Move to another node");
  await input(page, "An exported account").fill(exported.slice(0, 50));
  await tap(page, "Import");
  await dialog(page).locator("[role=alert]:not(:empty)").waitFor();
  await input(page, "An exported account").fill(`${exported}\n`);
  await tap(page, "Import");
  await closed(page);
  await fromMenu(page, /^Garden/);
  await shows(page, ["old node"]);
  await send(page, "new node");
  await shows(bob.page, ["old node", "new node"]);
  assert.deepEqual(await bob.page.locator(".message .sender").allTextContents(), ["Ada"]);
});

test("the menu's button follows two taps within one frame", async (t) => {
  const { page } = await person(t, relay, "Ada", PHONE);
  const states = await page.evaluate(() =>
    [1, 2].map(() => {
      document.querySelector<HTMLElement>(".menu")?.click();
      return document.querySelector(".menu")?.ariaExpanded;
    }),
  );
  assert.deepEqual(states, ["true", "false"]);
});
