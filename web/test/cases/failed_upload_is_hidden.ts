// The steps of tools/bugs/cases/failed_upload_is_hidden.py.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually } from "../cluster.ts";
import { startNetwork } from "../rooms-page.ts";

const { pair } = await startNetwork();

test("a file is refused on its way", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  await ada.api.call("add_channel", { room, name: "seeds" });
  // His line holds the file's last call back.
  let release: (() => void) | undefined;
  await bob.page.routeWebSocket(/v1\/chat/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((text) => {
      if (String(text).includes('"send_file"')) release = () => server.send(text);
      else server.send(text);
    });
  });
  await bob.page.reload();
  await bob.page.getByRole("heading", { name: "general" }).waitFor();
  const file = { name: "plan.pdf", mimeType: "application/pdf", buffer: Buffer.alloc(1000) };
  await bob.page.locator("input[type=file]").setInputFiles(file);
  await eventually(() => assert(release));
  if (process.env.CONTROL) await ada.api.call("time_out", { room, who: bob.id, duration: "1h" });
  else await ada.api.call("set_channel", { room, channel: "general", announcements: true });
  await bob.page.getByText(/timed out until|Only moderators write/).waitFor();
  release?.();
  const problem = bob.page.locator(".upload .bad");
  await problem.waitFor({ state: "attached" });
  assert.deepEqual((await problem.isVisible()) ? [] : ["a hidden refusal"], []);
});
