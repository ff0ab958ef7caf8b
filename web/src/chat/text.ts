// A message's text, of which the browser lays out only as much as it can do quickly.
//
// For some scripts the time grows with the square of the length.

import { button, h, type Child } from "../page/dom.ts";
import { markdown } from "./markdown.ts";
import { cut, plain, unpiled } from "./plain.ts";

/** A longer text shows its start until the reader asks for the rest. */
const SHOWN = 2000;

/** The messages of which the reader has asked for all. */
const opened = new WeakSet<object>();

/** A room has Markdown. A topic may carry anything, and is shown as it is. */
export function textOf(text: string, message: object, { isMarkdown = true } = {}): Child {
  return contained(
    () => laidOut(text, message, isMarkdown),
    (notice) => notice,
  );
}

function laidOut(text: string, message: object, isMarkdown: boolean): Child {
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
  // Part of an address leads elsewhere, so it is no link.
  const part = /https?:\/\/\S*$/.exec(text.slice(0, end))?.[0] ?? "";
  return [
    block(text.slice(0, end - part.length), [unpiled(part), cut(text.slice(end))]),
    button("Show all", showAll, { class: "quiet" }),
  ];
}

/** Draws what somebody else has written. If that fails, `instead` does, so that all else is still drawn. */
export function contained<T>(draw: () => T, instead: (notice: Element) => T): T {
  try {
    return draw();
  } catch (error) {
    reportError(error);
    return instead(h("p", "text muted", "A message that this page cannot show"));
  }
}
