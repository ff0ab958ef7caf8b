// The steps of tools/bugs/cases/renamed_retry_is_doubled.py.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { say, startNetwork, stored } from "../rooms-page.ts";
const { pair } = await startNetwork();
test("lost answer, rename elsewhere", async (t) => {
  const { ada, bob } = await pair(t, "public");
  let down = false,
    armed = true;
  await ada.page.routeWebSocket(/v1\/chat/, (socket) => {
    if (down) return void socket.close();
    const server = socket.connectToServer();
    server.onMessage((m) => {
      if (!down) socket.send(m);
    });
    socket.onMessage((text) => {
      server.send(text);
      if (armed && (JSON.parse(String(text)) as { type: string }).type === "send") {
        armed = false;
        down = true;
        setTimeout(() => void socket.close(), 300);
      }
    });
  });
  await ada.page.reload();
  await ada.page.getByRole("heading", { name: "Garden" }).waitFor();
  await say(ada.page, "once");
  await sleep(1000);
  if (!process.env.CONTROL) await ada.api.call("rename", { name: "Lovelace" });
  down = false;
  await sleep(7000);
  assert.deepEqual(await stored(bob.page), ["once"]);
});
