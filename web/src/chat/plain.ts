// Text as it was typed, in which only web addresses become links.

import { h, type Child } from "../page/dom.ts";

/** The start of a run of characters that join the one before, and the rest, which no language needs. */
const JOINING = String.raw`[\p{M}\p{Cf}\p{Grapheme_Extend}\p{Emoji_Modifier}\u0e33\u0eb3]`;
const PILE = new RegExp(`(${JOINING}{30})(${JOINING}+)`, "u");
/** A web address with no user's name in it. It may have brackets in pairs, and ends in no punctuation. */
const PLAIN = String.raw`[^\s\p{C}<>"()\[\]\x60«»‹›…、。，！？：；）」』】》]`;
export const BARE_ADDRESS = String.raw`https?://(?![^\s/?#]*@)(?:${PLAIN}|\((?:${PLAIN}|[\[\]])*\)|\[(?:${PLAIN}|\[${PLAIN}*\])*\])+(?<![.,;:!?'*“”‘’])`;
const ADDRESS = new RegExp(String.raw`\b(${BARE_ADDRESS})`, "u");

export const plain = (text: string) => unpiled(text, linked);

/** For some scripts, the time to lay out marks that are piled on one letter grows with their square. */
export function unpiled(text: string, show = (part: string): Child => part): Child {
  return text.split(PILE).map((part, index) => (index % 3 === 2 ? cut(part) : show(part)));
}

export const link = (href: string, label: Child) =>
  h("a", { href, target: "_blank", rel: "noopener noreferrer", dir: "ltr" }, label);

/** Such a link's text is its address, so it cannot pass for another. */
function linked(text: string): Child {
  return text
    .split(ADDRESS)
    .map((part, index) => (index % 2 === 1 && URL.canParse(part) ? link(part, part) : part));
}

export const cut = (text: string) => h("span", "cut", h("span", { hidden: true }, text));
