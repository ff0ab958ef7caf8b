// The scrolling list of the open channel. It sticks to the newest message unless scrolled back.

import type { Hello } from "../client/index.ts";
import { button, h, render, type Child } from "../page/dom.ts";
import { count, sentence } from "../page/format.ts";
import type { Channel } from "./channel.ts";
import { rows } from "./rows.ts";

/** This close to the bottom counts as being there. */
const BOTTOM_PX = 40;
/** Earlier messages are fetched this far before the top is reached. */
const LOOK_AHEAD_PX = 400;

export class Transcript {
  private readonly start = h("div", "start muted");
  private readonly list = h("div", { role: "log", "aria-label": "Messages" });
  private readonly scroller = h("div", { class: "scroller", tabindex: 0 }, this.start, this.list);
  private readonly jump = button("", () => this.toNewest(), { class: "jump", hidden: true });
  readonly element = h("div", "transcript", this.scroller, this.jump);
  private channel?: Channel;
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
    if (this.channel) this.channel.scrolledBack = false;
    this.top = this.scroller.scrollTop;
    this.changed();
  }

  page(direction: -1 | 1): void {
    this.scroller.scrollBy(0, direction * 0.8 * this.scroller.clientHeight);
  }

  show(channel: Channel): void {
    const { scroller } = this;
    if (channel !== this.channel) {
      this.toNewest();
      this.channel = channel;
    } else if (scroller.scrollTop !== this.top) {
      const below = scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight;
      channel.scrolledBack = below > BOTTOM_PX;
    }

    const restore = channel.scrolledBack ? this.anchor() : undefined;
    render(this.start, start(channel));
    render(this.list, rows(channel, this.me));
    if (restore) restore();
    else scroller.scrollTop = scroller.scrollHeight;
    this.top = scroller.scrollTop;

    if (!channel.scrolledBack) channel.unread = 0;
    this.jump.hidden = !channel.scrolledBack;
    render(this.jump, channel.unread ? `${count(channel.unread)} new` : "Newest", " ↓");
    if (this.top < LOOK_AHEAD_PX && channel.older && !channel.problem) void channel.loadOlder();
  }

  /** Returns what puts the last visible row back in its place. Not every browser does so itself. */
  private anchor(): () => void {
    const { bottom } = this.scroller.getBoundingClientRect();
    const top = (row?: Element) => row?.getBoundingClientRect().top ?? 0;
    const row = [...this.list.children].findLast((row) => top(row) < bottom);
    const before = top(row);
    return () => {
      if (row?.isConnected && top(row) !== before) this.scroller.scrollTop += top(row) - before;
    };
  }
}

/** What stands above the first message. */
function start(channel: Channel): Child {
  if (channel.problem) {
    return [
      h("p", { class: "bad", role: "alert" }, `Cannot read messages. ${sentence(channel.problem)}`),
      button("Try again", () => void channel.loadOlder()),
    ];
  }
  if (channel.older === undefined && channel.delay) return `Waiting. ${sentence(channel.delay)}`;
  if (channel.older !== null) return "Loading…";
  return channel.messages.length ? "There are no earlier messages." : "No messages yet.";
}
