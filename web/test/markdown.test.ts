// What holds for any text that a room shows: seeded mixes of CommonMark's constructs, drawn in a browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { build } from "esbuild";
import { browser } from "./browser.ts";

const SEEDS = 20_000;
/** Each kind of construct, with its edge cases. Every W becomes a word of its own. */
const CONSTRUCTS = [
  ...["W", "*W*", "_W_", "**W**", "__W__", "***W***", "~~W~~", "*", "_", "**", "~~", "W_W"],
  ...["`W`", "``W ` W``", "`", "```", "```W\nW\n```", "~~~\nW\n~~~", "    W", "\tW"],
  ...["[W](https://a.example/W)", "[W]()", "[W](<>)", "[]()", "[W]( )", '[W]( "W")', "[", "]"],
  ...['[W](https://a.example "W")', "[W](<https://a.example/W W>)", "[W](https://)", "](", ")"],
  ...["[W](javascript:W)", "[W](//W)", "[W](https://W@a.example)", "[W](http://[::W)", "[W](%)"],
  ...["![W](https://a.example/W)", "![W]()", "[W][W]", "[W]: https://a.example/W", "[[W]](W)"],
  ...["<https://a.example/W>", "<W@a.example>", "https://a.example/W", "http://", "https://%W"],
  ...["<W>", "</W>", "<!-- W -->", "<script>W</script>", "&amp;", "&#0;", "&#xD800;", "&W;"],
  ...["# W", "W\n===", "W\n---", "---", "* * *", "| W | W |\n|-|-|", "> W", "> > W", ">"],
  ...["- W", "+ W", "1. W", "0) W", "123456789. W", "-", "1.", "  - W", "> - ".repeat(8)],
  ...["\\", "\\*", "\\\n", "  \n", "\r", "\r\n", "\0", "\ud800", "\u202e", "\u0301".repeat(40)],
];
const JOINTS = ["", " ", " ", "\n", "\n", "\n\n"];
const TAGS = "a bdi blockquote button code div em li ol p pre s small span strong ul".split(" ");

interface Shown {
  /** With each link's address, and a space around each block. */
  text: string;
  html: string;
  tags: string[];
  links: string[];
  recalled: string;
}

interface Drawing {
  textOf: (text: string, message: object) => unknown;
  withoutMarks: (text: string) => string;
  h: (tag: string, attributes: object, child: unknown) => Element;
}

const { outputFiles } = await build({
  stdin: {
    contents: ["chat/text", "chat/markdown", "page/dom"]
      .map((it) => `export * from "./${it}.ts";`)
      .join(""),
    resolveDir: new URL("../src", import.meta.url).pathname,
  },
  bundle: true,
  write: false,
  globalName: "drawing",
});
const page = await browser.newPage();
const errors: string[] = [];
page.on("pageerror", (error) => errors.push(error.message));
await page.addScriptTag({ content: outputFiles[0]?.text });

const draw = (texts: string[]): Promise<Shown[]> =>
  page.evaluate((texts) => {
    const { textOf, withoutMarks, h } = (window as unknown as { drawing: Drawing }).drawing;
    return texts.map((text) => {
      const row = h("div", {}, textOf(text, {}));
      const html = row.innerHTML.replace(/ (class|rel|tabindex|target)="[^"]*"/g, "");
      const links = [...row.querySelectorAll("a")];
      for (const it of links) if (it.firstElementChild) it.append(` ${it.getAttribute("href")}`);
      for (const it of row.querySelectorAll("p, li, pre, small, blockquote, ul, ol")) {
        it.before(" ");
        it.after(" ");
      }
      const tags = [...row.querySelectorAll("*")].map((it) => it.localName);
      const recalled = withoutMarks(text);
      return {
        text: row.textContent ?? "",
        html,
        tags,
        links: links.map((it) => it.href),
        recalled,
      };
    });
  }, texts);

function mix(seed: number): string {
  let [state, words] = [seed, 0];
  const below = (limit: number) => {
    state = (Math.imul(state, 1_664_525) + 1_013_904_223) >>> 0;
    return Math.floor((state / 2 ** 32) * limit);
  };
  const any = (all: string[]) => all[below(all.length)] ?? "";
  below(1);
  const parts = Array.from({ length: 1 + below(7) }, () => any(CONSTRUCTS) + any(JOINTS));
  return parts.join("").replace(/W/g, () => `q${++words}z`);
}

test("any mix of constructs is drawn with all its words, apart and in order, and links only to the web", async () => {
  const texts = [...CONSTRUCTS, ...Array.from({ length: SEEDS }, (_, seed) => mix(seed))];
  const all = await draw(texts);
  assert.deepEqual(errors, []);
  const words = (text: string) => [...new Set(text.match(/q\d+z/g))];
  for (const [at, { text, html, tags, links, recalled }] of all.entries()) {
    const typed = texts[at] ?? "";
    const why = `${JSON.stringify(typed)} is drawn as ${html}`;
    assert.deepEqual(words(text), words(typed), why);
    for (const [, one, next] of typed.matchAll(/(q\d+z)\\?\s+(?=(q\d+z))/g)) {
      assert(!text.includes(`${one}${next}`) && !recalled.includes(`${one}${next}`), why);
    }
    assert(
      tags.every((it) => TAGS.includes(it)),
      why,
    );
    assert(
      links.every((it) => /^https?:\/\/[^/@]+\//.test(it)),
      why,
    );
  }
  assert(all.filter(({ tags }) => tags.length > 1).length > SEEDS / 3, "few had any marks");
});

test("a message says what was typed", async () => {
  const asTyped = [
    "call handlers[0]() first",
    "C:\\Users\\ada\\\nis the folder",
    "1500. That is my final offer",
    "007. Bond",
    "look: ```\n__init__\n```",
  ];
  const old = "https://a.example/old";
  const link = (href: string) => `<a href="${href}" dir="ltr">${href}</a>`;
  const cases = [
    ...asTyped.map((it) => [it, it]),
    ["*C:*\\\nis it", "<p><em>C:</em>\\\nis it</p>"],
    ["> a quote\nmy answer", "<blockquote><p>a quote</p></blockquote><p>my answer</p>"],
    ["שלום `a - b`", '<p>שלום <code dir="ltr">a - b</code></p>'],
    [`~~${old}~~`, `<p><s>${link(old)}</s></p>`],
    [`~~**${old}**~~`, `<p><s><strong>${link(old)}</strong></s></p>`],
    [`_see ${old}_`, `<p><em>see ${link(old)}</em></p>`],
    [`_${old}/_a_/b_`, `<p><em>${link(`${old}/_a_/b`)}</em></p>`],
    [`*see* ${old}_`, `<p><em>see</em> ${link(`${old}_`)}</p>`],
  ];
  const shown = await draw(cases.map(([text = ""]) => text));
  assert.deepEqual(
    shown.map(({ html }) => html),
    cases.map(([, html]) => `<div dir="auto">${html}</div>`),
  );
  assert.deepEqual(
    shown.slice(0, asTyped.length).map(({ recalled }) => recalled),
    asTyped,
  );
});

test("an address that is cut short is no link until all is shown", async () => {
  const address = "https://a.example/builds/1234";
  const lengths = Array.from({ length: address.length + 2 }, (_, at) => 1999 - at);
  const shown = await draw(lengths.map((it) => `${"x".repeat(it - 1)} ${address} and more`));
  assert.deepEqual([...new Set(shown.flatMap(({ links }) => links))], [address]);
  assert(shown.every(({ text }) => text.includes(address)));
});
