// The steps of tools/bugs/cases/uploads_push_the_room_off_a_phone.py.

import assert from "node:assert/strict";
import { test } from "node:test";
import { PHONE } from "../browser.ts";
import { eventually } from "../cluster.ts";
import { startNetwork } from "../rooms-page.ts";

const FILES = process.env.CONTROL ? 2 : 20;
const { pair } = await startNetwork();

test("a phone shows many uploads", async (t) => {
  const { page } = (await pair(t, "private", PHONE)).ada;
  // No piece gets through during the test.
  await page.routeWebSocket(/v1\/chat/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((text) => void (String(text).includes('"upload"') || server.send(text)));
  });
  await page.reload();
  await page.getByRole("heading", { name: "Garden" }).waitFor();
  const file = { mimeType: "application/pdf", buffer: Buffer.alloc(1000) };
  const files = Array.from({ length: FILES }, (_, at) => ({ ...file, name: `${at}.pdf` }));
  await page.locator("input[type=file]").setInputFiles(files);
  await eventually(async () => assert((await page.locator(".upload").count()) > 0));
  const view = await page.locator("main .scroller").boundingBox();
  const box = await page.locator("main textarea").boundingBox();
  assert(view && box);
  const wrong = [view.height < 100 && "no messages", box.y > PHONE.viewport.height && "no box"];
  assert.deepEqual(wrong.filter(Boolean), []);
});
