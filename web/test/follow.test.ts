// Updates are pushed, and never asked for.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Frame } from "./chat-page.ts";
import { numbered } from "./cluster.ts";
import { shows, startNetwork } from "./rooms-page.ts";

const { pair } = await startNetwork();

test("the page follows its rooms by what the node pushes", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  const asked = new Set<string>();
  await bob.page.routeWebSocket(/v1\/chat/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((text) => {
      const { type } = JSON.parse(String(text)) as Frame;
      asked.add(type);
      server.send(text);
    });
  });
  await bob.page.reload();
  await bob.page.getByText("No messages yet").waitFor();
  for (const [at, text] of numbered(3).entries()) {
    await ada.api.call("send", { room, text });
    await shows(bob.page, numbered(at + 1));
  }
  assert.deepEqual([asked.has("follow"), asked.has("updates")], [true, false]);
});
