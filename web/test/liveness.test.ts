// The chat page says that a channel is live only while it is, and mends it without being asked.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  intercept,
  join,
  openChat,
  reaches,
  say,
  shows,
  state,
  texts,
  UNAVAILABLE,
} from "./chat-page.ts";
import { eventually, numbered, startCluster } from "./cluster.ts";

const cluster = await startCluster();
const { store, relay } = cluster;
const far = await cluster.connect(store);
const ada = await cluster.addUser(relay, { name: "ada" });

test("a frozen node is noticed before its connection is given up", async (t) => {
  const page = await openChat(t, "frozen", ada);
  await reaches(page, "Live");
  process.kill(relay.pid, "SIGSTOP");
  try {
    await page.getByRole("status").getByText("The node does not answer").waitFor();
    assert.equal(await state(page), "Offline");
  } finally {
    process.kill(relay.pid, "SIGCONT");
  }
  await reaches(page, "Live");
});

test("a device that goes offline is not live from that moment", async (t) => {
  const page = await openChat(t, "offline", ada);
  // Chromium would still hand over a frame that was on its way.
  await page.addInitScript(`WebSocket = class extends WebSocket {
    constructor(...all) {
      super(...all);
      this.addEventListener("message", (it) => navigator.onLine || it.stopImmediatePropagation());
    }
  }`);
  await page.reload();
  await reaches(page, "Live");
  await page.evaluate(`window.drawn = new Promise((resolve) => addEventListener("offline", () =>
    requestAnimationFrame(() => resolve(document.querySelector("main .dot").textContent)))); 0`);
  await page.context().setOffline(true);
  assert.equal(await page.evaluate("window.drawn"), "Offline");
  await page.context().setOffline(false);
  await reaches(page, "Live");
});

test("a channel is not live before it has both its stream and its history", async (t) => {
  const page = await openChat(t, "opening", ada);
  let lost = "";
  const asked = new Set<string>();
  await intercept(page, {
    request({ type, topic }) {
      if (topic === "opening") asked.add(type);
      return type !== lost;
    },
  });
  for (lost of ["subscribe", "history"]) {
    await page.reload();
    await eventually(() => assert(asked.has(lost)));
    await page.locator("h1").getByText("opening").waitFor();
    assert.notEqual(await state(page), "Live");
  }
});

test("a channel that is opened inside a partition fills in by itself", async (t) => {
  await far.publish("inside", "before");
  const page = await openChat(t, "lobby", ada);
  await cluster.partition(relay, async () => {
    await join(page, "inside");
    await page.locator("h1").getByText("inside").waitFor();
    await reaches(page, "Cut off");
  });
  await shows(page, ["before"]);
  await reaches(page, "Live");
});

test("history that could not be read beside a sound stream is read again unasked", async (t) => {
  await far.publish("unread", "before");
  const page = await openChat(t, "unread", ada);
  let isDown = true;
  await intercept(page, {
    request({ type }, answer) {
      if (type !== "history" || !isDown) return true;
      answer(UNAVAILABLE);
      return false;
    },
  });
  await page.reload();
  await page.getByText("Cannot read messages").waitFor();
  await reaches(page, "Cut off");
  isDown = false;
  await shows(page, ["before"]);
  await reaches(page, "Live");
});

test("partial pages stand in for refused ones, say so, and are filled in", async (t) => {
  const all = numbered(130);
  await Promise.all(all.map((text) => far.publish("thin", text)));
  const page = await openChat(t, "thin", ada);
  let isThin = true;
  const partial = new Set<number>();
  const isKept = (text: string) => !text.endsWith("7");
  await intercept(page, {
    request(frame, answer) {
      if (frame.partial) partial.add(frame.tag);
      if (frame.type !== "history" || frame.partial || !isThin) return true;
      answer(UNAVAILABLE);
      return false;
    },
    answer(frame) {
      if (frame.type !== "page" || !partial.delete(frame.tag)) return;
      frame.messages = (frame.messages as { text: string }[]).filter(({ text }) => isKept(text));
      frame.complete = false;
    },
  });
  await page.reload();
  await reaches(page, "Incomplete");
  const notice = page.getByRole("status").getByText("may be incomplete");
  await notice.waitFor();
  await eventually(async () => {
    await page.locator(".scroller").evaluate((scroller) => scroller.scrollTo(0, 0));
    assert.deepEqual(await texts(page), all.filter(isKept));
  });
  await page.getByText("There may be more messages").waitFor();
  await page.keyboard.press("Escape");
  isThin = false;
  await shows(page, all);
  await reaches(page, "Live");
  await notice.waitFor({ state: "detached" });
});

test("a blocked channel says why, and recovers with nothing missed", async (t) => {
  await far.publish("spam", "before");
  const page = await openChat(t, "spam", ada);
  await shows(page, ["before"]);
  const assertBlocked = async () => {
    await reaches(page, "Blocked");
    const notice = page.getByRole("status").getByText("operator has blocked this topic");
    assert.doesNotMatch((await notice.textContent()) ?? "", /Sign in/);
  };
  await cluster.block(relay, "spam", async () => {
    await far.publish("spam", "meanwhile");
    await assertBlocked();
  });
  await shows(page, ["before", "meanwhile"]);
  await reaches(page, "Live");

  await cluster.block(relay, "spam", async () => {
    await page.reload();
    await assertBlocked();
    await page.getByRole("alert").getByText("blocked this topic").waitFor();
  });
  await reaches(page, "Live");
  await say(page, "after");
  await shows(page, ["before", "meanwhile", "after"]);
});
