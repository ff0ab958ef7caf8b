// The Markdown of rooms. The library only parses: its tokens become elements here, and no HTML is made.

import MarkdownIt, { type StateInline, type Token } from "markdown-it";
import { h, type Child } from "../page/dom.ts";
import { BARE_ADDRESS, link, plain, unpiled } from "./plain.ts";

const MAX_NESTING = 12;
const TAGS = ["p", "strong", "em", "s", "blockquote", "ul", "ol"] as const;
const ADDRESS_HERE = new RegExp(BARE_ADDRESS, "uy");

// No images, which would tell their host who reads, and no headings, which "# 1" does not mean.
const parser = new MarkdownIt("zero", { maxNesting: MAX_NESTING + 1 }).enable(
  "emphasis strikethrough backticks escape link fence blockquote list".split(" "),
);
parser.normalizeLink = (url) => url;
parser.validateLink = (url) => {
  const it = URL.canParse(url) && new URL(url);
  return it && /^https?:$/.test(it.protocol) && !it.username && !it.password;
};
parser.inline.ruler.before("emphasis", "address", address);
// A quote ends at the first line with no `>`, which is usually the answer to it.
parser.block.ruler.push("answer", (...[, , , isLookingAhead]) => isLookingAhead, {
  alt: ["blockquote"],
});

/** Takes a bare address whole, so that only marks at its end mark anything. The parser stops at each colon. */
function address(state: StateInline, isLookingAhead: boolean): boolean {
  const { src, pos, posMax } = state;
  if (!src.startsWith("://", pos)) return false;
  ADDRESS_HERE.lastIndex = pos - (src[pos - 1] === "s" ? "https" : "http").length;
  if (!ADDRESS_HERE.test(src.slice(0, posMax)) || ADDRESS_HERE.lastIndex <= pos) return false;
  state.pos = ADDRESS_HERE.lastIndex;
  while ("_~*".includes(src.charAt(state.pos - 1))) state.pos--;
  if (!isLookingAhead) state.pending += src.slice(pos, state.pos);
  return true;
}

/** None if the text has no marks, or if they would hide or change any of it. */
function parse(text: string): Token[] {
  const tokens = parser.parse(text, {}).flatMap((it) => it.children ?? [it]);
  for (const it of tokens) if (it.type === "hardbreak") [it.type, it.content] = ["text", "\\\n"];
  const isPlain = tokens.every(({ type }) => type === "text" || type.startsWith("paragraph"));
  return isPlain || tokens.some(misleads) ? [] : tokens;
}

function misleads(token: Token): boolean {
  // The parser drops what lies deeper.
  if (token.level >= MAX_NESTING) return true;
  switch (token.type) {
    // As in `handlers[0]()`, which the parser does not validate. A title would not be shown.
    case "link_open":
      return !token.attrGet("href") || !!token.attrGet("title");
    // A number such as 1500 or 007 begins a sentence, and no list.
    case "list_item_open":
      return !/^([1-9]?\d)?$/.test(token.info);
    // A fence that follows other text opens nothing, so its code would be read as marks.
    case "text":
      return token.content.includes("```");
    default:
      return false;
  }
}

/** Nothing if the text is to be shown as it was typed. */
export function markdown(text: string): Child {
  const tokens = parse(text);
  return tokens.length > 0 && elements(tokens.values(), plain);
}

/** For a line that only recalls the text. */
export function withoutMarks(text: string): string {
  const words = parse(text).map((it) => it.content + (it.block ? " " : ""));
  return words.join("").trim() || text;
}

/** Takes tokens up to the one that closes their parent. */
function elements(tokens: Iterator<Token, undefined>, show: (text: string) => Child): Child[] {
  const all: Child[] = [];
  for (let it = tokens.next().value; it && it.nesting >= 0; it = tokens.next().value) {
    const inner = it.type === "link_open" ? (text: string) => unpiled(text) : show;
    all.push(it.nesting > 0 ? parent(it, elements(tokens, inner)) : leaf(it, show));
  }
  return all;
}

function parent(token: Token, children: Child): Child {
  if (token.type === "link_open") {
    // A label can say anything, so the host stands beside it.
    const { href, host } = new URL(String(token.attrGet("href")));
    return [link(href, h("bdi", {}, children)), " ", h("bdi", "host", `(${host})`)];
  }
  if (token.tag === "li") return h("li", { value: token.info || undefined }, children);
  const tag = TAGS.find((it) => it === token.tag);
  return tag && !token.hidden ? h(tag, {}, children) : children;
}

function leaf({ type, content, info }: Token, show: (text: string) => Child): Child {
  if (type === "code_inline") return h("code", { dir: "ltr" }, show(content));
  if (type !== "fence") return show(content);
  const code = h("code", {}, show(content.replace(/\n$/, "")));
  return h("pre", { dir: "ltr", tabindex: 0 }, info && h("small", {}, unpiled(info)), code);
}
