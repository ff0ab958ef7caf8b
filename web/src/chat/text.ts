// A message's text, of which the browser lays out only as much as it can do quickly.
//
// For some scripts the time grows with the square of the length.

import { button, h, type Child } from "../page/dom.ts";
import { markdown } from "./markdown.ts";
import { cut, plain } from "./plain.ts";

/** A longer text shows its start until the reader asks for the rest. */
const SHOWN = 2000;

/** The messages of which the reader has asked for all. */
const opened = new WeakSet<object>();

/** A room has Markdown. A topic may carry anything, and is shown as it is. */
export function textOf(text: string, message: object, { isMarkdown = true } = {}): Child {
  const block = (shown: string, rest?: Child) => {
    const marked = isMarkdown && markdown(shown);
    return h("div", { class: "text", dir: "auto" }, marked || plain(shown), rest);
  };
  const end = text.slice(0, SHOWN).isWellFormed() ? SHOWN : SHOWN - 1;
  if (text.length <= end || opened.has(message)) return block(text);
  const showAll = ({ currentTarget }: MouseEvent) => {
    const pressed = currentTarget as Element;
    opened.add(message);
    pressed.previousElementSibling?.replaceWith(block(text));
    pressed.remove();
  };
  return [
    block(text.slice(0, end), cut(text.slice(end))),
    button("Show all", showAll, { class: "quiet" }),
  ];
}
