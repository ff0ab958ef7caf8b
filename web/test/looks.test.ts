// What a newcomer first sees, and how a room shows names and Markdown.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertFitsWidth, PHONE, visit } from "./browser.ts";
import { composer, joined, linkFor, reaches } from "./chat-page.ts";
import { eventually } from "./cluster.ts";
import { connect, press, shows, startNetwork } from "./rooms-page.ts";

const { cluster, relay, store, pair } = await startNetwork();

test("a newcomer is in no topic, and a new tab opens the room that was open last", async (t) => {
  const user = await cluster.addUser(relay, { name: "newcomer" });
  const page = await visit(t, linkFor(user));
  await reaches(page, "Live");
  await page.getByText("You are in no room yet").waitFor();
  assert.deepEqual(await joined(page), []);
  assert.equal(await page.getByLabel("Join a topic").isVisible(), false);
  assert.doesNotMatch(await page.locator("body").innerText(), /[0-9a-f]{8}/);

  await (await connect(t, user)).call("create", { name: "Garden" });
  await page.locator("nav").getByText("Garden").waitFor();
  await page.keyboard.press("Alt+ArrowDown");
  await page.getByRole("heading", { name: "Garden" }).waitFor();
  const tab = await page.context().newPage();
  await tab.goto(linkFor(user));
  await tab.getByRole("heading", { name: "Garden" }).waitFor();
});

for (const isCommunity of [false, true])
  test(`owners and moderators are marked in ${isCommunity ? "a community" : "a room"}, while they are that`, async (t) => {
    const { ada, bob, room } = await pair(t, "public");
    if (isCommunity) await ada.api.call("add_channel", { room, name: "help" });
    const marks = (expected: string[]) =>
      eventually(async () =>
        assert.deepEqual(await bob.page.locator(".message .role").allTextContents(), expected),
      );
    await ada.api.call("send", { room, text: "one" });
    await shows(bob.page, ["one"]);
    await bob.api.call("send", { room, text: "two" });
    await shows(bob.page, ["one", "two"]);
    await marks(["owner"]);
    await ada.api.call("set_role", { room, who: bob.id, role: "moderator" });
    await marks(["owner", "moderator"]);
    await ada.api.call("set_role", { room, who: bob.id, role: "member" });
    await marks(["owner"]);
  });

test("an id stands only beside a name that could pass for another's", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  const ids = (expected: string[]) =>
    eventually(async () =>
      assert.deepEqual(
        await ada.page.locator(".message header code").allTextContents(),
        expected.map((it) => it.slice(0, 8)),
      ),
    );
  await ada.api.call("send", { room, text: "one" });
  await shows(ada.page, ["one"]);
  await ids([]);
  // The first letter is Cyrillic.
  await bob.api.call("rename", { name: "\u0410da" });
  await bob.api.call("send", { room, text: "two" });
  await ids([bob.id]);
  const eve = await connect(t, await cluster.addUser(store, { name: "eve" }));
  await eve.call("rename", { name: "a.da" });
  await eve.call("join", await ada.api.call("link", { room }));
  await eve.call("send", { room, text: "three" });
  await ids([ada.id, bob.id, (await eve.call("me", {})).account]);
});

test("Markdown makes only its few elements, and loses no text", async (t) => {
  const { ada, bob, room } = await pair(t, "public", PHONE);
  const long = "x".repeat(300);
  const unchanged = [
    "  two  spaces\n\n\nand lines ",
    "# 1 of snake_case_names, 2 * 3 * 4 &amp;",
    "[a](javascript:alert(1)) [b](data:text/html,x) [c](/console) [d](https://bank@evil.example/)",
    "[ref]: elsewhere",
    `${"> ".repeat(40)}deep`,
  ];
  const cases = [
    [
      "**a** _b_ ~~c~~ `<d>`",
      "<p><strong>a</strong> <em>b</em> <s>c</s> <code>&lt;d&gt;</code></p>",
    ],
    [`\`\`\`sh\n  *${long}*\n\`\`\``, `<pre><small>sh</small><code>  *${long}*</code></pre>`],
    [
      "> q\n\n3. a\n1. b",
      '<blockquote><p>q</p></blockquote><ol><li value="3">a</li><li value="1">b</li></ol>',
    ],
    [
      "[https://bank.example](https://evil.example/x)",
      '<p><a href="https://evil.example/x"><bdi>https://bank.example</bdi></a> <bdi>(evil.example)</bdi></p>',
    ],
    [
      "![cat](https://a.example/c.png)",
      '<p>!<a href="https://a.example/c.png"><bdi>cat</bdi></a> <bdi>(a.example)</bdi></p>',
    ],
    [
      "**https://a.example/_b_/c**",
      '<p><strong><a href="https://a.example/_b_/c">https://a.example/_b_/c</a></strong></p>',
    ],
    ["*a* <img src=x onerror=alert(1)>", "<p><em>a</em> &lt;img src=x onerror=alert(1)&gt;</p>"],
  ];
  for (const text of unchanged) await bob.api.call("send", { room, text });
  await shows(ada.page, unchanged);
  assert.equal(await ada.page.locator(".text *").count(), 0);
  for (const [text = "", html] of cases) {
    const { id } = await bob.api.call("send", { room, text });
    const shown = await ada.page.locator(`[data-key="${id}"] .text`).innerHTML();
    assert.equal(shown.replace(/ (class|dir|rel|tabindex|target)="[^"]*"/g, ""), html);
  }
  await assertFitsWidth(ada.page);

  // Enter does not send from within a block of code.
  await composer(bob.page).pressSequentially("```\none\ntwo\n```\n");
  await ada.page.locator("pre", { hasText: "one\ntwo" }).waitFor();
});

test("a message or a name that cannot be drawn stops no other, and can be deleted", async (t) => {
  const { ada, bob, room } = await pair(t, "public");
  ada.page.removeAllListeners("pageerror");
  await ada.page.evaluate(`
    window.Text = new Proxy(Text, {
      construct(Text, [data]) {
        if (data.includes("poison")) throw new Error("a fault in drawing");
        return new Text(data);
      },
    })`);
  const notice = "A message that this page cannot show";
  for (const text of ["before", "poison"]) await bob.api.call("send", { room, text });
  for (const name of ["poison", "Bob"]) {
    await bob.api.call("rename", { name });
    await bob.api.call("send", { room, text: "after" });
  }
  await shows(ada.page, ["before", notice, notice, "after"]);
  const row = ada.page.locator("main .message").nth(1);
  await row.hover();
  await row.getByRole("button", { name: "Actions" }).click();
  await press(ada.page, "Delete");
  await press(ada.page, "Delete");
  await shows(ada.page, ["before", notice, "after"]);
});
