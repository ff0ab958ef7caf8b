// A message's text, of which the browser lays out only as much as it can do quickly.
//
// For some scripts, and for marks piled on one letter, the time grows with the square of the length.

import { button, h, type Child } from "../page/dom.ts";

/** A longer text shows its start until the reader asks for the rest. */
const SHOWN = 2000;
/** The start of a run of characters that join the one before, and the rest, which no language needs. */
const JOINING = String.raw`[\p{M}\p{Cf}\p{Grapheme_Extend}\p{Emoji_Modifier}\u0e33\u0eb3]`;
const PILE = new RegExp(`(${JOINING}{30})(${JOINING}+)`, "u");
/** A web address with no user's name in it. It may have brackets in pairs, and ends in no punctuation. */
const PLAIN = String.raw`[^\s\p{C}<>"()\[\]\x60«»‹›…、。，！？：；）」』】》]`;
const ADDRESS = new RegExp(
  String.raw`\b(https?://(?![^\s/?#]*@)(?:${PLAIN}|\((?:${PLAIN}|[\[\]])*\)|\[(?:${PLAIN}|\[${PLAIN}*\])*\])+(?<![.,;:!?'*“”‘’]))`,
  "u",
);

/** The messages of which the reader has asked for all. */
const opened = new WeakSet<object>();

export function textOf(text: string, message: object): Child {
  const paragraph = (...parts: Child[]) => h("p", { class: "text", dir: "auto" }, parts);
  const end = text.slice(0, SHOWN).isWellFormed() ? SHOWN : SHOWN - 1;
  if (text.length <= end || opened.has(message)) return paragraph(unpiled(text));
  const showAll = ({ currentTarget }: MouseEvent) => {
    const pressed = currentTarget as Element;
    opened.add(message);
    pressed.previousElementSibling?.replaceWith(paragraph(unpiled(text)));
    pressed.remove();
  };
  return [
    paragraph(unpiled(text.slice(0, end)), cut(text.slice(end))),
    button("Show all", showAll, { class: "quiet" }),
  ];
}

function unpiled(text: string): Child {
  return text.split(PILE).map((part, index) => (index % 3 === 2 ? cut(part) : linked(part)));
}

/** A link's text is always its address, so it cannot pass for another. */
function linked(text: string): Child {
  return text.split(ADDRESS).map((part, index) => {
    if (index % 2 === 0 || !URL.canParse(part)) return part;
    return h("a", { href: part, target: "_blank", rel: "noopener noreferrer", dir: "ltr" }, part);
  });
}

const cut = (text: string) => h("span", "cut", h("span", { hidden: true }, text));
