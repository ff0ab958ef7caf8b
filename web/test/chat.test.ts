import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Endpoint, Message } from "ledgerpost-web";
import type { BrowserContextOptions } from "playwright-core";
import { assertFitsWidth, PHONE, visit } from "./browser.ts";
import {
  composer,
  intercept,
  join,
  joined,
  openChat,
  reaches,
  say,
  shows,
  skipAhead,
  texts,
} from "./chat-page.ts";
import { eventually, numbered, startCluster } from "./cluster.ts";
import { startProxy } from "./proxy.ts";

const cluster = await startCluster();
const { store, relay } = cluster;
const far = await cluster.connect(store);
const ada = await cluster.addUser(relay, { name: "ada" });

const HOSTILE = [
  `<img src=x onerror="document.title='owned'"><script>document.title='owned'</script>`,
  `"'></p><style>*{display:none}</style> &lt; \${1} javascript:alert(1)`,
  "\u202eright to left\u2066\u0000\u001b[31m",
  `Z${"\u030d\u0352".repeat(50)}`,
  "W".repeat(255),
  "__proto__",
  "../../v1/peers?a=%zz#b",
];

const chat = (
  t: TestContext,
  topic: string,
  user: Endpoint = ada,
  options?: BrowserContextOptions,
) => openChat(t, topic, user, options);
const publishAll = (topic: string, all: string[]) =>
  Promise.all(all.map((text) => far.publish(topic, text)));
const history = async (topic: string) =>
  (await far.history(topic, { limit: 500 })).messages.map(({ text }) => text ?? "");

test("a token is typed or linked, and never stays in the address", async (t) => {
  const page = await visit(t, relay.url);
  await page.getByLabel("Token").fill("wrong");
  await page.keyboard.press("Enter");
  await page.getByRole("alert").getByText("unknown or revoked").waitFor();
  await page.goto(`${relay.url}/#token=${ada.token}`);
  await page.getByText("Live").waitFor();
  assert.equal(page.url(), `${relay.url}/`);
  await page.reload();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Token").waitFor();
  assert(
    !(await page.evaluate(() => JSON.stringify([localStorage, sessionStorage]))).includes(
      ada.token,
    ),
  );
});

test("the keyboard alone sends, switches channels and keeps drafts", async (t) => {
  const page = await chat(t, "#keys");
  await page.keyboard.type("two");
  await page.keyboard.press("Shift+Enter");
  await say(page, "lines");
  await page.getByText("Stored on 3 nodes").waitFor();
  await page.keyboard.type("a draft");
  await page.keyboard.press("Alt+ArrowUp");
  // A client's stamps are sure to follow only those that it has read.
  await history("keys");
  await far.publish("keys", "from afar");
  await page.locator("nav").getByLabel("1 unread").waitFor();
  await page.keyboard.press("Alt+ArrowDown");
  await page.keyboard.press("Enter");
  await shows(page, ["two\nlines", "from afar", "a draft"]);
  assert.deepEqual(await page.locator(".message code").allTextContents(), [store.id.slice(0, 8)]);
});

test("hostile messages, topics and names stay text, and fit a phone", async (t) => {
  const page = await chat(t, "hostile", ada, PHONE);
  const all = [...HOSTILE, "W".repeat(64 << 10), "\n".repeat(5000)];
  await publishAll("hostile", all);
  await shows(page, await history("hostile"));
  await assertFitsWidth(page);
  for (const topic of HOSTILE.map((text) => text.replace("\0", ""))) {
    await join(page, topic);
    await say(page, "here");
    await page.getByText("Stored on 3 nodes").waitFor();
    assert.equal(await page.locator("h1").textContent(), topic);
    assert.deepEqual(await history(topic), ["here"]);
    await assertFitsWidth(page);
  }

  // An honest node allows no such names, so they are put in on the way to the page.
  await page.routeWebSocket(/v1\/ws/, (socket) => {
    let index = 0;
    const rename = () => `"sender":${JSON.stringify(HOSTILE[index++ % HOSTILE.length])}`;
    socket
      .connectToServer()
      .onMessage((frame) => socket.send(String(frame).replace(/"sender":"admin"/g, rename)));
  });
  await page.reload();
  await page.getByRole("button", { name: "Channels" }).tap();
  await page.getByRole("button", { name: "hostile" }).tap();
  await eventually(async () => {
    assert.deepEqual(new Set(await page.locator(".sender").allTextContents()), new Set(HOSTILE));
  });
  await assertFitsWidth(page);
  assert.equal(await page.locator("main :is(img, script, style, a)").count(), 0);
  assert.equal(await page.title(), "Ledgerpost");
});

test("text that is slow to lay out is shown in bounded pieces", async (t) => {
  const piles = ["\u0301", "\u0e33", "\u{1f3fd}"].map((mark) => `Z${mark.repeat(16_000)}`);
  const long = `${"a\u05d0".repeat(20_000)} the end`;
  await publishAll("slow text", [...piles, long]);
  const page = await chat(t, "slow text");
  await shows(page, [...piles, long]);
  const lengths = async () =>
    (await page.locator(".message .text").allInnerTexts()).map((text) => [...text].length);
  assert.deepEqual(await lengths(), [31, 31, 31, 2000]);
  for (let left = 4; left > 0; left--)
    await page.getByRole("button", { name: "Show all" }).first().click();
  assert.deepEqual(await lengths(), [31, 31, 31, long.length]);
});

test("slow text that was pasted here, and refused, is shown in bounded pieces", async (t) => {
  const page = await chat(t, "pasted");
  await intercept(page, {
    request: ({ type }, answer) => {
      if (type !== "publish") return true;
      answer({ type: "error", error: "forbidden", message: "not here" });
      return false;
    },
  });
  await page.reload();
  await reaches(page, "Live");
  await page.evaluate(`document.querySelector("textarea").value = "Z" + "\\u0301".repeat(30000);
    document.querySelector(".composer").requestSubmit();`);
  await page.getByText("Refused.").waitFor();
  assert.equal((await page.locator(".message .text").innerText()).length, 31);
  await page.getByRole("button", { name: "Show all" }).click();
  await far.publish("pasted", "it is drawn again");
  await page.getByText("it is drawn again").waitFor();
  assert.equal(await page.getByRole("button", { name: "Show all" }).count(), 0);
});

test("scrolling back reaches the start, and the reader keeps their place", async (t) => {
  await publishAll("long", numbered(160));
  const all = await history("long");
  const page = await chat(t, "long");
  await shows(page, all.slice(-50));
  const row = page.getByText(all[110] ?? "", { exact: true });
  const place = await row.evaluate((row) => {
    row.closest(".scroller")?.scrollTo(0, 0);
    return row.getBoundingClientRect().top;
  });
  await shows(page, all.slice(-100));
  await far.publish("long", "newest");
  await page.getByRole("button", { name: "1 new" }).waitFor();
  const assertInPlace = async () =>
    assert(Math.abs(((await row.boundingBox())?.y ?? 0) - place) < 60, "the row has moved");
  await assertInPlace();
  await join(page, "lobby");
  await join(page, "long");
  await assertInPlace();
  await eventually(async () => {
    await page.keyboard.press("PageUp");
    assert.deepEqual(await texts(page), [...all, "newest"]);
  });
  await page.getByText("no earlier messages").waitFor();
  await page.keyboard.press("Escape");
  await page.locator(".jump").waitFor({ state: "hidden" });
});

test("late messages hide no history that lies between them and the latest page", async (t) => {
  const bot = await cluster.connect(store);
  const start = 1000 * Date.now() - 60e6;
  await publishAll("late", numbered(150));
  const page = await chat(t, "late");
  await shows(page, (await history("late")).slice(-50));
  for (let at = 0; at < 60; at++) {
    await bot.publish("late", `late ${at}`, {
      savedStamp: () => ({ sent_at: start + at, salt: 0 }),
    });
  }
  await page.getByText("late 59").waitFor();
  await page.getByText("still to be loaded").waitFor();
  await page.getByText("late 58").evaluate((row) => row.scrollIntoView({ block: "end" }));
  await shows(page, await history("late"));
});

test("a busy channel lets old messages go, and can fetch them again", async (t) => {
  const page = await chat(t, "busy");
  await page.getByText("No messages yet").waitFor();
  for (let sent = 0; sent < 1100; sent += 100) await publishAll("busy", numbered(100, sent));
  await page.getByText("message 1099").waitFor();
  await eventually(async () => assert((await texts(page)).length < 1000));
  await eventually(async () => {
    await page.locator(".scroller").evaluate((scroller) => scroller.scrollTo(0, 0));
    assert.deepEqual((await texts(page)).sort(), numbered(1100).sort());
  });
});

test("a crash of the page's node leaves no gap and no duplicate", async (t) => {
  const page = await chat(t, "crash");
  await say(page, "before");
  await page.getByText("Stored on 3 nodes").waitFor();
  await cluster.crash(relay, async () => {
    await page.getByText("Reconnecting").waitFor();
    await say(page, "typed offline");
    await page.getByText("Retrying. The node cannot be reached").waitFor();
    await publishAll("crash", numbered(70));
  });
  await page.getByText("Stored on 3 nodes").nth(1).waitFor();
  await far.publish("crash", "after");
  const all = await history("crash");
  assert.equal(all.length, 73);
  await shows(page, all);
});

test("a refusal says why, and waiting messages go in order after any outage", async (t) => {
  const page = await chat(t, "refusals");
  await say(page, "x".repeat(70_000));
  const why = await composer(page).evaluate((it: HTMLTextAreaElement) => it.validationMessage);
  assert.match(why, /4464 bytes too long/);
  assert.equal((await composer(page).inputValue()).length, 70_000);
  await composer(page).fill("");
  await cluster.crash(relay, async () => {
    await page.getByText("Reconnecting").waitFor();
    for (const text of [...numbered(5), "never mind"]) await say(page, text);
    await page.getByRole("button", { name: "Discard" }).nth(5).click();
    // Past the time for which a client retries by default, and through another failed dial.
    await skipAhead(page, 60_000);
    await page.waitForEvent("requestfailed");
  });
  await page.getByText("Stored on 3 nodes").nth(4).waitFor();
  await shows(page, numbered(5));
  assert.deepEqual(await history("refusals"), numbered(5));
});

test("messages typed under a rate limit keep their order", async (t) => {
  const user = await cluster.addUser(relay, { name: "slow", rate: 2, burst: 1 });
  const page = await chat(t, "slow", user);
  for (const text of numbered(5)) await say(page, text);
  await page.getByText("Stored on 3 nodes").nth(4).waitFor();
  assert.deepEqual(await history("slow"), numbered(5));
});

test("a message whose answer is lost is not confirmed by its own copy", async (t) => {
  const page = await chat(t, "lost");
  let isLossy = true;
  await page.routeWebSocket(/v1\/ws/, (socket) => {
    const lost = '{"type":"error","error":"unavailable","message":"lost",';
    socket.connectToServer().onMessage((frame) => {
      const isReceipt = String(frame).startsWith('{"type":"published"');
      socket.send(isLossy && isReceipt ? lost + /"tag":\d+/.exec(String(frame))?.[0] + "}" : frame);
    });
  });
  await page.reload();
  await page.getByText("No messages yet").waitFor();
  await say(page, "once");
  await eventually(async () => assert.deepEqual(await history("lost"), ["once"]));
  await far.publish("lost", "after its copy");
  await page.getByText("after its copy").waitFor();
  await page.getByText("Retrying. Lost").waitFor();
  await shows(page, ["after its copy", "once"]);
  assert.equal(await page.locator(".state.stored").count(), 0);
  isLossy = false;
  await page.getByText("Stored on 3 nodes").waitFor();
  assert.deepEqual(await history("lost"), ["once", "after its copy"]);
});

test("a page whose node is cut off is not live", async (t) => {
  const page = await chat(t, "cut");
  await page.getByText("No messages yet").waitFor();
  await cluster.partition(relay, async () => {
    await page.getByText("Cut off", { exact: true }).waitFor();
    await page.getByRole("status").getByText("held up").waitFor();
    await far.publish("cut", "meanwhile");
  });
  await shows(page, ["meanwhile"]);
  await page.getByText("Live", { exact: true }).waitFor();
});

test("a stream that is over quota, or has lost messages to expiry, says so", async (t) => {
  const page = await chat(t, "notices");
  let tell = (fields: object): void => assert.fail(`no stream for ${JSON.stringify(fields)}`);
  let refusal: object | undefined;
  await page.routeWebSocket(/v1\/ws/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((frame) => {
      const { type, topic, tag } = JSON.parse(String(frame)) as Record<string, unknown>;
      if (type !== "subscribe" || topic !== "notices") return server.send(frame);
      tell = (fields) => socket.send(JSON.stringify({ tag, ...fields }));
      if (refusal) tell(refusal);
      else server.send(frame);
    });
  });
  await page.reload();
  await page.getByText("No messages yet").waitFor();
  tell({ type: "notice", notice: "expired" });
  await page.getByText("may have expired").waitFor();
  tell((refusal = { type: "error", error: "over_quota", message: "past its hard limit" }));
  await page.getByText("Over quota", { exact: true }).waitFor();
  await page.getByRole("status").getByText("Past its hard limit").waitFor();
  refusal = undefined;
  await page.getByText("Live", { exact: true }).waitFor();
});

test("tabs share their channels, and sign out together", async (t) => {
  const first = await chat(t, "one");
  const second = await first.context().newPage();
  await second.goto(`${String(ada.url)}/#token=${ada.token}`);
  await composer(second).waitFor();
  await join(second, "two");
  await join(first, "three");
  await second.reload();
  for (const page of [first, second]) {
    await eventually(async () =>
      assert.deepEqual(await joined(page), ["lobby", "one", "two", "three"]),
    );
  }
  assert.equal(await second.locator("h1").textContent(), "two");

  // A tab that is away when the other signs out must not come back signed in.
  const third = await first.context().newPage();
  await third.goto(`${String(ada.url)}/#token=${ada.token}`);
  await composer(third).waitFor();
  await third.goto("about:blank");
  await first.getByRole("button", { name: "Sign out" }).click();
  await third.goto(String(ada.url));
  for (const page of [first, second, third]) await page.getByLabel("Token").waitFor();
});

test("a draft outlasts a reload and Leave, and a double click leaves one channel", async (t) => {
  const page = await chat(t, "kept");
  await join(page, "# lobby");
  await join(page, "left");
  await page.keyboard.type("a draft");
  await page.reload();
  await page.getByRole("button", { name: "Leave" }).dblclick({ delay: 50 });
  await eventually(async () => assert.deepEqual(await joined(page), ["lobby", "kept"]));
  await join(page, "left");
  assert.equal(await composer(page).inputValue(), "a draft");
});

test("with the most channels, one that is joined still opens", async (t) => {
  const page = await chat(t, "lobby");
  for (let number = 1; number < 50; number++) await join(page, `c${number}`);
  await join(page, "c7");
  assert.equal(await page.locator("h1").textContent(), "c7");
  await join(page, "one too many");
  assert.equal((await joined(page)).length, 50);
});

test("a phone shows unread messages, and its menu keeps the focus", async (t) => {
  const page = await chat(t, "phone", ada, PHONE);
  await page.getByText("No messages yet").waitFor();
  await join(page, "lobby");
  await far.publish("phone", "elsewhere");
  await page.locator(".menu").getByLabel("1 unread").waitFor();
  await assertFitsWidth(page);
  await page.locator(".menu").tap();
  await page.getByText("guessed is public").waitFor();
  for (let presses = 0; presses < 12; presses++) {
    await page.keyboard.press("Tab");
    assert.equal(await page.locator("main > :not(.bar):focus-within").count(), 0);
  }
});

test("one call counts what came to every channel while the page was closed", async (t) => {
  const page = await chat(t, "few");
  for (const topic of ["few", "many", "none"]) {
    await join(page, topic);
    await page.getByText("No messages yet").waitFor();
  }
  await page.goto(`${relay.url}/console`);
  await Promise.all([publishAll("few", numbered(2)), publishAll("many", numbered(60))]);
  let calls = 0;
  page.on("request", (request) => (calls += Number(request.url().endsWith("/v1/updates"))));
  await page.goto(relay.url);
  await eventually(async () => {
    assert.deepEqual(await page.locator("nav .badge").allTextContents(), ["2", "50+"]);
  });
  assert.equal(calls, 1);
});

test("the page works behind a proxy's path", async (t) => {
  const proxy = await startProxy(t, relay);
  const page = await chat(t, "proxied", { url: proxy.url, token: ada.token });
  await say(page, "hello");
  await page.getByText("Stored on 3 nodes").waitFor();
  assert.equal(page.url(), `${proxy.url}/`);
});

test("neither an unsigned message nor a look-alike node passes for one's own", async (t) => {
  const own = await cluster.connect(ada);
  await Promise.all(["real", "unsigned", "alike"].map((text) => own.publish("posing", text)));
  const page = await chat(t, "posing");
  const alike = `${relay.id.slice(0, 8)}${"0".repeat(56)}`;
  await page.routeWebSocket(/v1\/ws/, (socket) => {
    const forge = (_: string, value: Partial<Message> | null) =>
      value?.text === "unsigned"
        ? { ...value, verified: false }
        : value?.text === "alike"
          ? { ...value, origin: alike }
          : value;
    socket
      .connectToServer()
      .onMessage((frame) => socket.send(JSON.stringify(JSON.parse(String(frame), forge))));
  });
  await page.reload();
  await shows(page, ["real", "unsigned", "alike"]);
  const marks = await page.locator(".message code").allTextContents();
  assert.deepEqual(marks, ["unverified", alike.slice(0, 16)]);
});

test("a revoked user is told so", async (t) => {
  const page = await chat(t, "lobby", await cluster.addUser(relay, { name: "eve" }));
  await cluster.revokeUser(relay, "eve");
  await page.getByRole("alert").getByText("revoked").waitFor();
});
