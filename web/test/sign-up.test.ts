// Signing up by an operator's link.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { visit } from "./browser.ts";
import { reaches } from "./chat-page.ts";
import { eventually } from "./cluster.ts";
import { connect, startNetwork } from "./rooms-page.ts";

const { cluster, store } = await startNetwork();

async function signUpLink(t: TestContext) {
  const { code } = await (await connect(t, store)).call("sign_up_link", {});
  return `${store.url}/#signup=${code}`;
}

async function signUp(page: Page, name: string) {
  await page.getByLabel("Your name").fill(name);
  await page.getByRole("button", { name: "Sign up" }).click();
}

test("a reload before the token is kept does not lose the new account", async (t) => {
  const page = await visit(t, await signUpLink(t));
  await signUp(page, "Zoë");
  const token = await page.getByLabel("Your token").inputValue();
  await page.reload();
  assert.equal(await page.getByLabel("Your token").inputValue(), token);
  await page.getByRole("button", { name: "Continue" }).click();
  await reaches(page, "Live");
});

test("a fresh sign-up link works in the tab of a used one", async (t) => {
  const used = await signUpLink(t);
  const first = await visit(t, used);
  await signUp(first, "First");
  await first.getByText("Keep this token").waitFor();
  const page = await visit(t, used);
  await signUp(page, "Late");
  await page.getByText("used up").waitFor();
  await page.goto(await signUpLink(t));
  await signUp(page, "Late");
  await eventually(async () => assert(await page.getByText("Keep this token").isVisible()));
});

test("after a sign-up a new tab is not an earlier user's", async (t) => {
  const page = await visit(t, store.url);
  await page.getByLabel("Token").fill((await cluster.addUser(store, { name: "earlier" })).token);
  await page.getByLabel("Remember").check();
  await page.getByRole("button", { name: "Sign in" }).click();
  await reaches(page, "Live");
  await page.goto("about:blank");
  await page.goto(await signUpLink(t));
  await signUp(page, "Guest");
  await page.getByRole("button", { name: "Continue" }).click();
  await reaches(page, "Live");
  const tab = await page.context().newPage();
  await tab.goto(store.url);
  await tab.getByLabel("Token").or(tab.getByText("Welcome, Guest")).waitFor();
  await eventually(async () =>
    assert.equal(await tab.locator("footer").getByText("earlier").count(), 0),
  );
});
