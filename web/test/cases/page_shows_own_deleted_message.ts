// The steps of tools/bugs/cases/page_shows_own_deleted_message.py.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { say, startNetwork, stored } from "../rooms-page.ts";

const DELAY_MS = 200;
const { pair } = await startNetwork();

test("a bot deletes a message at once", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await bob.page.routeWebSocket(/v1\/chat/, (socket) => {
    const server = socket.connectToServer();
    server.onMessage((text) => void setTimeout(() => socket.send(text), DELAY_MS));
    socket.onMessage((text) => void setTimeout(() => server.send(text), DELAY_MS));
  });
  await bob.page.reload();
  await bob.page.getByRole("heading", { name: "Garden" }).waitFor();
  await ada.page.close();
  let { cursor: after } = await ada.api.call("me", {});
  for (let turn = 0; turn < 5; turn++) {
    await say(bob.page, `spam ${turn}`);
    await ada.api.call("send", { room, text: "hello" });
    for (let isDeleted = false; !isDeleted;) {
      const updates = await ada.api.call("updates", { after, wait: true });
      after = updates.cursor;
      for (const { id } of updates.messages.filter(({ account }) => account === bob.id)) {
        if (process.env.CONTROL) await sleep(2000);
        await ada.api.call("delete", { room, message: id });
        isDeleted = true;
      }
    }
    await sleep(1500);
  }
  await sleep(6000);
  const spam = (await stored(bob.page)).filter((text) => text.startsWith("spam"));
  assert.deepEqual(spam, []);
});
