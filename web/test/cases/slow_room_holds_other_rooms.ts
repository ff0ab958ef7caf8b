// The steps of tools/bugs/cases/slow_room_holds_other_rooms.py.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "../cluster.ts";
import { choose, say, shows, startNetwork } from "../rooms-page.ts";

const { pair } = await startNetwork();

test("a text waits for slow mode, and a file behind it", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  const attach = (name: string) =>
    bob.page
      .locator("input[type=file]")
      .setInputFiles({ name, mimeType: "application/pdf", buffer: Buffer.alloc(1000) });
  const other = await bob.api.call("create", { name: "Kitchen", kind: "private" });
  await ada.api.call("set_rules", { room, slow_mode: "600s" });
  await bob.page.getByRole("heading", { name: "general" }).waitFor();
  await say(bob.page, "one");
  await shows(bob.page, ["one"]);
  await say(bob.page, "two");
  await bob.page.getByText("Retrying.").waitFor();
  if (!process.env.CONTROL) await attach("plan.pdf");

  await choose(bob.page, "Kitchen");
  await bob.page.getByRole("heading", { name: "Kitchen" }).waitFor();
  await attach("menu.pdf");
  await say(bob.page, "dinner");
  const sent = async () => (await bob.api.call("messages", other)).messages.length;
  await eventually(async () => assert.equal(await sent(), 2)).catch(() => undefined);
  console.log(await bob.page.locator("main").innerText());
  assert.deepEqual([`${await sent()} sent in the other room`], ["2 sent in the other room"]);
});
