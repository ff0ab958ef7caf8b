// The scrolling list of the open topic. It sticks to the newest message unless scrolled back.

import type { Hello } from "../client/index.ts";
import { button, h, render, type Child } from "../page/dom.ts";
import { count, sentence } from "../page/format.ts";
import { idsInSight, isInSight } from "../page/sight.ts";
import type { Topic, ScrollAnchor } from "./topic.ts";
import { mayPass } from "./history.ts";
import { rows } from "./rows.ts";

/** This close to the bottom counts as being there. */
const BOTTOM_PX = 40;
/** Earlier messages are fetched this far before the top is reached. */
const LOOK_AHEAD_PX = 400;

export class Transcript {
  private readonly start = h("div", "start muted");
  private readonly list = h("div", { role: "log", "aria-label": "Messages" });
  private readonly scroller = h("div", { class: "scroller", tabindex: 0 }, this.start, this.list);
  private readonly jump = button("", () => this.leap(), { class: "jump", hidden: true });
  readonly element = h("div", "transcript", this.scroller, this.jump);
  private topic?: Topic;
  /** Where the list was last seen or put. */
  private top = 0;

  constructor(
    private readonly me: Hello,
    private readonly changed: () => void,
  ) {
    this.scroller.onscroll = changed;
    new ResizeObserver(changed).observe(this.scroller);
  }

  toNewest(): void {
    if (this.topic) this.topic.place = undefined;
    this.top = this.scroller.scrollTop;
    this.changed();
  }

  /** What lies between counts as read. */
  skipToNewest(): void {
    this.toNewest();
    this.topic?.markRead();
  }

  /** A list that leaves the page forgets how far it was scrolled. */
  hide(): void {
    this.topic = undefined;
  }

  show(topic: Topic): void {
    const { scroller } = this;
    if (this.topic && scroller.scrollTop !== this.top) this.topic.place = this.place();
    this.topic = topic;

    render(this.start, start(topic));
    render(this.list, rows(topic, this.me));
    // Not every browser keeps a row in its place when others are put above it.
    const { place } = topic;
    const row = place && this.list.querySelector(`[data-key^="${place.id} "]`);
    if (row) scroller.scrollTop += Math.round(bottomOf(row) - place.bottom);
    else [scroller.scrollTop, topic.place] = [scroller.scrollHeight, undefined];
    this.top = scroller.scrollTop;

    if (!topic.unread.isEmpty) topic.see(idsInSight(scroller));
    if (!topic.place && topic.unread.isEmpty && isInSight()) topic.markRead();
    const { size } = topic.unread;
    this.jump.hidden = !topic.place && (size === 0 || topic.messages.length === 0);
    render(this.jump, size ? `${count(size)} new` : "Newest", topic.place ? " ↓" : " ↑");
    const unread = this.list.querySelector('[data-key="unread"]') ?? this.start;
    const isNear = bottomOf(unread) > scroller.getBoundingClientRect().top - LOOK_AHEAD_PX;
    const needsOlder = isNear || topic.history.isUnread;
    if (needsOlder && topic.canLoadOlder) void topic.history.loadOlder();
  }

  /** From the end to the first unread message, or towards it, and from elsewhere to the end. */
  private leap(): void {
    const { topic } = this;
    if (!topic || topic.place) return this.skipToNewest();
    const row = this.list.querySelector(`[data-key^="${topic.unread.first} "]`) ?? this.start;
    row.scrollIntoView({ block: "start" });
  }

  /** The last stored message in view, unless the view is at the bottom. */
  private place(): ScrollAnchor | undefined {
    const { scrollHeight, scrollTop, clientHeight } = this.scroller;
    if (scrollHeight - scrollTop - clientHeight <= BOTTOM_PX) return;
    const edge = bottomOf(this.scroller);
    const row = [...this.list.querySelectorAll(".message:not(.sending, .refused)")].findLast(
      (row) => row.getBoundingClientRect().top < edge,
    );
    const id = row?.getAttribute("data-key")?.split(" ")[0];
    return row && id ? { id, bottom: bottomOf(row) } : undefined;
  }
}

const bottomOf = (element: Element) => element.getBoundingClientRect().bottom;

/** What stands above the first message. */
function start({ history, ended, trouble, messages }: Topic): Child {
  const problem = history.problem ?? (history.isUnread ? ended : undefined);
  if (problem) {
    const text = `Cannot read messages. ${sentence(problem)}`;
    return h("p", { class: "bad", role: "alert" }, text, mayPass(problem) && " Trying again…");
  }
  if (history.isUnread && trouble) return "Waiting…";
  if (history.hasOlder) return "Loading…";
  if (history.partial) return "There may be more messages.";
  return messages.length ? "There are no earlier messages." : "No messages yet.";
}
