// Open bugs in how the chat page sends to rooms.

import assert from "node:assert/strict";
import { openBug } from "./open-bug.ts";
import { beginReply, say, startNetwork } from "./rooms-page.ts";

const { pair } = await startNetwork();

openBug("a file that is attached to a reply is that reply", async (t) => {
  const { ada, bob } = await pair(t, "public");
  await say(bob.page, "question");
  await beginReply(ada.page);
  const file = { name: "answer.txt", mimeType: "text/plain", buffer: Buffer.from("yes") };
  await ada.page.locator("input[type=file]").setInputFiles(file);
  await bob.page.getByText("answer.txt").waitFor();
  return async () => assert.equal(await bob.page.locator(".message .quote").count(), 1);
});
