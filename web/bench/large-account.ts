// Times the chat page and searches for a user with 200 rooms and a million messages, all unread.
//
//   npm run bench -- DIR fill [MESSAGES]   sends them through the last node of the cluster that runs in DIR
//   npm run bench -- DIR time

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Rooms, type Search } from "ledgerpost-web";
import { chromium } from "playwright-core";

const [ROOMS, VOCABULARY, CONNECTIONS, IN_FLIGHT, RUNS] = [200, 50_000, 4, 48, 5];
const [dir = ".", step, total = "1000000"] = process.argv.slice(2);
const json = async <T>(file: string) => JSON.parse(await readFile(join(dir, file), "utf8")) as T;
const { nodes } = await json<{ nodes: { api: string; token: string }[] }>("cluster.json");
const { api: url, token: admin } = nodes.at(-1) ?? assert.fail("the cluster has no node");

/** What `fill` leaves for `time`: the reader's token, and how many messages have each word. */
interface Filled {
  token: string;
  counts: number[];
}

/** A rank below `size`, whose chance falls as Zipf's law has it. */
const zipf = (size: number) => Math.floor((size + 1) ** Math.random()) - 1;
/** The commonest have three letters, and each of those begins 36 others at most. */
const word = (rank: number) => (rank + 1296).toString(36) + "e".repeat(rank % 4);

async function addUser(name: string): Promise<string> {
  const user = { name, rate: 1e6, burst: 1e6, quota: { publish: 1e12, read: 1e12 } };
  const request = { method: "POST", headers: { authorization: `Bearer ${admin}` } };
  const response = await fetch(`${url}/v1/users`, { ...request, body: JSON.stringify(user) });
  return ((await response.json()) as { token: string }).token;
}

async function retried<T>(call: () => Promise<T>): Promise<T> {
  for (let failures = 0; ; await sleep(100)) {
    try {
      return await call();
    } catch (error) {
      if (++failures > 100) throw error;
    }
  }
}

async function fill(): Promise<void> {
  const [writer, token] = [await addUser("ada"), await addUser("bob")];
  const [ada, bob] = [
    await Rooms.connect({ url, token: writer }),
    await Rooms.connect({ url, token }),
  ];
  const rooms: string[] = [];
  for (let index = 0; index < ROOMS; index++) {
    const kind = index % 2 ? "private" : "public";
    const { room } = await ada.call("create", { name: `Room ${index}.`, kind });
    await bob.call("join", await ada.call("link", { room }));
    rooms.push(room);
  }
  const [counts, start] = [new Array<number>(VOCABULARY).fill(0), performance.now()];
  let [sent, bytes] = [0, 0];
  const send = async (link: Rooms) => {
    while (sent < Number(total)) {
      const ranks = Array.from({ length: 5 + Math.random() * 80 }, () => zipf(VOCABULARY));
      new Set(ranks).forEach((rank) => (counts[rank] = (counts[rank] ?? 0) + 1));
      const text = ranks.map(word).join(" ") + (sent % 100 ? "" : " @bob");
      const message = { room: rooms[zipf(ROOMS)] ?? "", text, key: String(sent++) };
      bytes += text.length;
      if (sent % 100_000 === 0)
        console.log(sent, "after", Math.round(performance.now() - start), "ms");
      await retried(() => link.call("send", message));
    }
  };
  const connection = async () => {
    const link = await Rooms.connect({ url, token: writer });
    await Promise.all(Array.from({ length: IN_FLIGHT }, () => send(link)));
  };
  await Promise.all(Array.from({ length: CONNECTIONS }, connection));
  console.log(`${sent} messages of ${Math.round(bytes / sent)} B`);
  await writeFile(join(dir, "filled.json"), JSON.stringify({ token, counts }));
}

async function report(name: string, run: () => Promise<number | void>): Promise<void> {
  const times: number[] = [];
  for (let index = 0; index < RUNS; index++) {
    const start = performance.now();
    const ms = (await run()) ?? performance.now() - start;
    times.push(Math.round(ms));
    // An account's long reads get an eighth of the node's time.
    await sleep(4 * ms);
  }
  console.log(`${name}: ${times.join(", ")} ms`);
}

async function time(): Promise<void> {
  const { token, counts } = await json<Filled>("filled.json");
  const bob = await Rooms.connect({ url, token });
  await report("me", async () => assert.equal((await bob.call("me", {})).rooms.length, ROOMS));

  const exact = (...ranks: number[]) => ranks.map((rank) => `"${word(rank)}"`).join(" ");
  const rare = counts.findLastIndex((count) => count > 0);
  const searches: [string, Search, number?][] = [
    ["the commonest word", { text: exact(0) }, 50],
    ["a rare word", { text: exact(rare), limit: 500 }, Math.min(counts[rare] ?? 0, 500)],
    ["no such word", { text: "nowhere" }, 0],
    ["the start of the commonest word", { text: word(0) }, 50],
    ["four words of middling use", { text: [100, 200, 300, 400].map(word).join(" ") }],
    [
      "a phrase of the eight commonest words",
      { text: `"${[7, 6, 5, 4, 3, 2, 1, 0].map(word).join(" ")}"` },
    ],
    ["a phrase of the three commonest words", { text: `"${[2, 1, 0].map(word).join(" ")}"` }],
    ["mentions", { mentions: true }, 50],
  ];
  for (const [name, query, expected] of searches) {
    await report(`search, ${name}`, async () => {
      const { messages } = await bob.call("search", query);
      assert.equal(messages.length, expected ?? messages.length);
    });
  }

  // From the start of navigation to the frame that has the 200 rooms and a page of the busiest.
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
  });
  const page = await browser.newPage();
  await page.addInitScript(`window.opened = new Promise((resolve) => {
    const look = () => document.querySelectorAll(".room .message").length >= 50
      ? requestAnimationFrame(() => resolve(performance.now())) : requestAnimationFrame(look);
    look();
  })`);
  await page.goto(`${url}/#token=${token}`);
  await page.getByRole("button", { name: "Room 0." }).click();
  await page.evaluate("opened");
  const open = () => page.reload().then(() => page.evaluate<number>("opened"));
  await report("opening the page", open);
  // A change to the account makes the node count anew, as it does after a start.
  await report("the same, with all rooms to count", () =>
    bob.call("rename", { name: "bob" }).then(open),
  );
  await browser.close();
}

await (step === "fill" ? fill() : time());
process.exit();
