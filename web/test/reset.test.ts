// An operator gives a user who has lost her token another.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test, type TestContext } from "node:test";
import { visit } from "./browser.ts";
import { composer, linkFor } from "./chat-page.ts";
import { BINARY } from "./cluster.ts";
import { choose, connect, dialog, me, say, shows, startNetwork } from "./rooms-page.ts";

const { relay } = await startNetwork();

function command(...words: string[]) {
  const done = spawnSync(BINARY, [...words, "--config", relay.config], { encoding: "utf8" });
  assert.equal(done.status, 0, done.stderr);
  return done;
}

async function signUp(t: TestContext, name: string) {
  const code = command("room", "sign-up-link").stdout.trim();
  const token = command("room", "sign-up", code, name).stdout.trim();
  const api = await connect(t, { url: relay.url, token });
  return { api, link: linkFor({ url: relay.url, token }), id: (await me(api)).account.slice(0, 8) };
}

const rowOf = (id: string) =>
  command("user", "list")
    .stdout.split("\n")
    .find((it) => it.includes(id)) ?? assert.fail(`the list lacks ${id}`);
const reset = (id: string) =>
  /^http\S+/m.exec(command("user", "reset", rowOf(id).split(" ")[0]!).stderr)?.[0] ?? "no link";

test("the list tells namesakes apart, and a reset's link says whose it is", async (t) => {
  const [other, sam] = [await signUp(t, "Sam"), await signUp(t, "Sam")];
  await other.api.call("rename", { name: "Саша" });
  assert.match(rowOf(other.id), /“Саша”$/);
  assert.match(rowOf(sam.id), /“Sam”$/);

  const link = reset(sam.id);
  assert(link.startsWith(`${relay.url}/#reset=`), link);
  const page = await visit(t, link);
  await page.getByText(`${sam.id} “Sam”`).waitFor();
  await page.getByRole("button", { name: "Get a new token" }).click();
  const token = await page.getByLabel("Your token").inputValue();
  assert((await me(await connect(t, { url: relay.url, token }))).account.startsWith(sam.id));

  for (const spent of [link, `${relay.url}/#reset=mistyped`]) {
    const late = await visit(t, spent);
    await late.getByRole("button", { name: "Get a new token" }).click();
    await late.getByText("That link is used up or has expired").waitFor();
  }
});

test("a reset clears the screen of a device that is open, and its dialogs", async (t) => {
  const { api, link, id } = await signUp(t, "Kim");
  await api.call("create", { name: "Garden" });
  const page = await visit(t, link);
  await choose(page, "Garden");
  await say(page, "a secret");
  await shows(page, ["a secret"]);
  await composer(page).fill("a secret draft");
  await page.getByRole("button", { name: "Actions" }).click();
  await dialog(page).waitFor();
  reset(id);
  await page.getByRole("alert").getByText("revoked").waitFor();
  assert.doesNotMatch(await page.content(), /secret|Garden|Kim|<dialog|<textarea/);
});
