// TypeScript and the page, for tools/bugs/cases/every_client_moves_by_one_rule.py.
// It prints what each hears, and makes their writes once it has read a line.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Rooms } from "ledgerpost-web";
import { chromium } from "playwright-core";
import { insist } from "../../src/client/files.ts";

const { LEDGERPOST_API: url = "", LEDGERPOST_TOKEN: token = "", CHROMIUM } = process.env;
const room = process.argv[2] ?? "";
let siblings: string[] = [];
const onSiblings = (urls: string[]) => console.log("TypeScript knows", ...(siblings = urls));
const endpoint = { url, token, onSiblings };
const [client, rooms] = [await Client.connect(endpoint), await Rooms.connect(endpoint)];

const executablePath = CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const page = await (await chromium.launch({ executablePath })).newPage();
process.on("SIGTERM", () => process.exit());
page.setDefaultTimeout(90_000);
await page.goto(`${url}/#token=${token}`);
await page.locator("nav .room-name").click();

async function subscribe() {
  for await (const { text } of await client.subscribe("news"))
    console.log("TypeScript's subscribe", text);
}

async function follow() {
  for (let after = (await rooms.call("updates", {})).cursor; ; await sleep(200)) {
    try {
      for await (const { cursor, messages } of rooms.follow(after)) {
        after = cursor;
        for (const { text } of messages) console.log("TypeScript's follow", text);
      }
    } catch {
      // It follows again from the last cursor, as the manual says to.
    }
  }
}

async function watchPage() {
  for (; ; await sleep(500)) {
    // It may be loading again.
    const look = async () => {
      console.log("the page", ...(await page.locator(".message .text").allTextContents()));
      if (!(await page.evaluate(() => caches.match("assets/chat.js").then(Boolean)))) return;
      console.log("the page knows", await page.evaluate('localStorage["ledgerpost.siblings /"]'));
    };
    await look().catch(() => undefined);
  }
}

async function write() {
  await once(process.stdin, "data");
  const fresh = await Client.connect({ url, token, siblings });
  await fresh.publish("other", "from TypeScript");
  console.log("published");
  await insist(() => rooms.call("send", { room, text: "from TypeScript", key: "key" }));
  await page.getByLabel("Message", { exact: true }).fill("from the page");
  await page.keyboard.press("Enter");
}

await Promise.all([subscribe(), follow(), watchPage(), write()]);
