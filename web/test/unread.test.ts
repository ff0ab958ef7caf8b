// The counts of unread messages, across reloads, tabs and outages.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { intercept, join, openChat, reaches, shows, UNAVAILABLE } from "./chat-page.ts";
import { eventually, numbered, startCluster } from "./cluster.ts";

const cluster = await startCluster();
const { relay, store } = cluster;
const ada = await cluster.addUser(relay, { name: "ada" });
const far = await cluster.connect(store);

async function publishAll(topic: string, texts: string[]) {
  for (const text of texts) await far.publish(topic, text);
}

const counts = (page: Page, expected: string[]) =>
  eventually(async () =>
    assert.deepEqual(await page.locator("nav .badge").allTextContents(), expected),
  );

async function openEmpty(t: TestContext, topic: string) {
  const page = await openChat(t, topic, ada);
  await page.getByText("No messages yet").waitFor();
  return page;
}

/** A closed page, which has missed five messages in `topic`. */
async function missFive(t: TestContext, topic: string) {
  const page = await openEmpty(t, topic);
  await join(page, "lobby");
  await reaches(page, "Live");
  await page.goto("about:blank");
  await publishAll(topic, numbered(5));
  return page;
}

test("a count that is refused is asked for again", async (t) => {
  const page = await missFive(t, "refused");
  const json = { topics: [{ topic: "refused", ...UNAVAILABLE }] };
  await page.route(/v1\/updates/, (route) => route.fulfill({ json }), { times: 1 });
  await page.goto(relay.url);
  await counts(page, ["5"]);
});

test("messages that come before a late stream opens are counted", async (t) => {
  const page = await missFive(t, "late");
  let [isCutOff, refusals] = [true, 0];
  await intercept(page, {
    request({ type, topic }, answer) {
      if (!isCutOff || type !== "subscribe" || topic !== "late") return true;
      refusals++;
      answer(UNAVAILABLE);
      return false;
    },
  });
  await page.goto(relay.url);
  // The pauses between so many outlast the wait for streams to open.
  await eventually(() => assert(refusals >= 7));
  await publishAll("late", numbered(2, 5));
  isCutOff = false;
  await counts(page, ["7"]);
});

test("opening a channel that cannot show its messages leaves them unread", async (t) => {
  const page = await missFive(t, "unshown");
  await intercept(page, {
    request({ type, topic }, answer) {
      if (type !== "history" || topic !== "unshown") return true;
      answer(UNAVAILABLE);
      return false;
    },
  });
  await page.goto(relay.url);
  await counts(page, ["5"]);
  await join(page, "unshown");
  await reaches(page, "Cut off");
  await join(page, "lobby");
  await page.reload();
  await counts(page, ["5"]);
});

test("messages that were read are not counted when the cursor repeats them", async (t) => {
  const page = await openEmpty(t, "repeats");
  await publishAll("repeats", numbered(3));
  await shows(page, numbered(3));
  await join(page, "lobby");
  await page.goto("about:blank");
  await far.publish("repeats", "new");
  const json = { topics: [{ topic: "repeats", ...(await far.history("repeats")) }] };
  await page.route(/v1\/updates/, (route) => route.fulfill({ json }));
  await page.goto(relay.url);
  await counts(page, ["1"]);
});

test("what one tab has read, another neither counts nor makes unread again", async (t) => {
  const idle = await openEmpty(t, "tabs");
  await join(idle, "lobby");
  await publishAll("tabs", numbered(3));
  await counts(idle, ["3"]);
  const reader = await idle.context().newPage();
  await reader.goto(`${relay.url}/#token=${ada.token}`);
  await reaches(reader, "Live");
  await join(reader, "tabs");
  await shows(reader, numbered(3));
  await reader.close();
  await counts(idle, []);
  await idle.goto("about:blank");
  await far.publish("tabs", "new");
  await idle.goto(relay.url);
  await counts(idle, ["1"]);
});
