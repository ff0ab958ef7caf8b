// Pieces that the console's sections share. Sizes are SVG attributes, as inline styles are barred.

import type { Work } from "../client/index.ts";
import { button, h, svg, type Child } from "../page/dom.ts";
import { count } from "../page/format.ts";
import { KINDS } from "./work.ts";

export const percent = (share: number) => `${(100 * share).toFixed(3)}%`;

export const card = (title: string, aside: Child, ...content: Child[]) =>
  h("section", "card", h("header", {}, h("h2", {}, title), aside), content);

/** Names and their values. */
export const facts = (...rows: [Child, Child][]) =>
  h(
    "dl",
    "facts",
    rows.map(([name, value]) => h("div", {}, h("dt", {}, name), h("dd", {}, value))),
  );

/** A bar of parts, each a class and its share of the width. The figures stand beside it. */
export function bar(parts: [string, number][], mark?: number): Element {
  let x = 0;
  const rects = parts.map(([name, share]) => {
    const width = Math.min(share, 1 - x);
    x += width;
    return svg("rect", {
      class: name,
      x: percent(x - width),
      width: percent(width),
      height: "100%",
    });
  });
  const tick = mark !== undefined && { class: "mark", x: percent(mark), width: 2, height: "100%" };
  return svg("svg", { class: "meter", "aria-hidden": "true" }, rects, tick && svg("rect", tick));
}

export const figure = (text: Child, picture: Element) =>
  h("div", "figure", h("span", {}, text), picture);

/** Shows the start of a list until the operator asks for all. */
export class LongList {
  private most = 25;

  constructor(private readonly changed: () => void) {}

  shown<T>(all: T[]): T[] {
    return all.slice(0, this.most);
  }

  more(all: unknown[]): Child {
    const showAll = () => {
      this.most = Infinity;
      this.changed();
    };
    return all.length > this.most && button(`Show all ${count(all.length)}`, showAll);
  }
}

export const workBar = (work: Work, full: number) =>
  bar(KINDS.map((kind) => [kind, work[kind] / (full || 1)]));
