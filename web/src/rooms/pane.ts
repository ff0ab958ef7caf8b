// The open room: its header, its scrolling messages and its composer.

import { GENERAL } from "../client/community.ts";
import { hasCode } from "../client/error.ts";
import type { Room } from "../client/rooms.ts";
import { button, h, render, type Child } from "../page/dom.ts";
import { sentence } from "../page/format.ts";
import { icon, type Icon } from "../page/icons.ts";
import { idsInSight } from "../page/sight.ts";
import type { Account } from "./account.ts";
import { Composer } from "./composer.ts";
import { emblem, unreadText } from "./list.ts";
import { showRules } from "./moderation.ts";
import { moderates } from "./people.ts";
import type { Place } from "./place.ts";
import { renderRows } from "./rows.ts";
import { showRoom, titleOf } from "./settings.ts";
import type { Timeline } from "./timeline.ts";

/** This close to the bottom counts as being there. */
const BOTTOM_PX = 60;
/** More messages are fetched this far before either end is reached. */
const LOOK_AHEAD_PX = 300;
const ABSENT =
  "They have not accepted your request, or have left. They get your messages only if they accept.";

const topOf = (element?: Element) => element?.getBoundingClientRect().top ?? 0;

const tool = (picture: Icon, label: string, action: () => void) =>
  button(icon(picture), action, { class: "quiet tool", "aria-label": label, title: label });

export class RoomPane {
  private readonly header = h("header", "bar");
  private readonly notice = h("div", { role: "status" });
  private readonly start = h("div", "start muted");
  private readonly list = h("div", { role: "log", "aria-label": "Messages" });
  private readonly scroller = h("div", { class: "scroller", tabindex: 0 }, this.start, this.list);
  private readonly jump = button("", () => this.leap(), {
    class: "jump",
    hidden: true,
  });
  private readonly composer: Composer;
  readonly element: Element;
  private timeline?: Timeline;
  /** Where the list was last seen or put. */
  private top = 0;

  constructor(private readonly account: Account) {
    this.composer = new Composer(account);
    const transcript = h("div", "transcript", this.scroller, this.jump);
    this.element = h("main", "room", this.header, this.notice, transcript, this.composer.element);
    this.scroller.onscroll = account.changed;
    new ResizeObserver(account.changed).observe(this.scroller);
    this.element.addEventListener("dragover", (event) => event.preventDefault());
    this.element.addEventListener("drop", (event) => {
      const files = (event as DragEvent).dataTransfer?.files;
      if (files?.length) event.preventDefault();
      this.composer.attach(files);
    });
    // A link to a message may name any node, and this one has the room.
    this.element.addEventListener("click", (event) => {
      const link = (event.target as Element).closest("a");
      if (link && account.openLink(link.href)) event.preventDefault();
    });
  }

  hide(): void {
    this.timeline = undefined;
    this.composer.hide();
  }

  /** `menu` opens the list of rooms on a narrow screen. */
  show(room: Room, timeline: Timeline, menu: Element): void {
    const { account, scroller } = this;
    const hasScrolled = this.timeline === timeline && scroller.scrollTop !== this.top;
    if (hasScrolled && !account.wanted) timeline.isAtEnd = this.isAtEnd(timeline);
    this.timeline = timeline;
    this.composer.show(room, timeline.place);
    render(this.header, menu, this.title(room, timeline.place), this.tools(room));
    const notices = [this.noticeFor(room, timeline), room.peer_absent && ABSENT];
    render(
      this.notice,
      notices.map((it) => it && h("p", "notice warn", it)),
    );
    this.showMessages(room, timeline);
    if (!room.role) return;
    this.markRead(timeline);
    const unread = account.counts.unread > 0 && `${unreadText(account.counts.unread)} new`;
    this.jump.hidden =
      (timeline.isAtEnd && !(unread && account.reading.hasUnseen)) ||
      timeline.messages.length === 0;
    render(this.jump, unread || "Newest", timeline.isAtEnd ? " ↑" : " ↓");
    if (!timeline.isSettled || this.top < LOOK_AHEAD_PX) void timeline.load("older");
    if (this.below < LOOK_AHEAD_PX) void timeline.load("newer");
  }

  private title(room: Room, { channel, thread }: Place): Child {
    const { account } = this;
    const heading = (text: string, about: string) => [
      h("h1", {}, h("bdi", "room-name", text)),
      h("bdi", "about muted", about),
    ];
    const name = account.channel?.name;
    const about = [name && titleOf(room), room.description].filter(Boolean).join(" · ");
    if (!thread) return [name ? icon("hash") : emblem(room), heading(name ?? titleOf(room), about)];
    const back = () => account.open(room.id, { channel: channel ?? GENERAL });
    const parent = name ? `#${name}` : titleOf(room);
    return [
      tool("back", `Back to ${parent}`, back),
      heading("Thread", [parent, about].filter(Boolean).join(" · ")),
    ];
  }

  private tools(room: Room): Child {
    const { account } = this;
    const mayModerate = room.community && moderates(room) && !account.me?.device?.read_only;
    return [
      mayModerate && tool("shield", "Moderate", () => showRules(account, room)),
      tool("more", "Room", () => showRoom(account, room)),
    ];
  }

  private leap(): void {
    if (this.timeline?.isAtEnd) this.account.toFirstUnread();
    else this.account.skipToNewest();
  }

  private get below(): number {
    return this.scroller.scrollHeight - this.scroller.scrollTop - this.scroller.clientHeight;
  }

  private isAtEnd(timeline: Timeline): boolean {
    return timeline.newer === null && this.below < BOTTOM_PX;
  }

  private noticeFor(room: Room, timeline: Timeline): string | undefined {
    if (room.left) return "You have left this room.";
    if (!room.role) return `You have been ${room.banned ? "banned" : "removed"} from this room.`;
    if (hasCode(timeline.problem, "not_found")) this.account.missLink();
    if (this.account.isLinkDead) return "That message has been deleted, or has expired.";
    const problem =
      this.account.problem ?? timeline.problem ?? (room.held_up && new Error(room.held_up));
    return problem ? `${sentence(problem)} This room may be out of date.` : undefined;
  }

  private showMessages(room: Room, timeline: Timeline): void {
    const { account, scroller, list } = this;
    const { messages, older, isWhole, isSettled } = timeline;
    const inView = [...list.querySelectorAll("article")].filter(
      (row) => topOf(row) >= topOf(scroller),
    );
    // Any of them may be about to go.
    const anchors = inView.slice(0, 10).map((row) => [row, topOf(row)] as const);
    const start = messages.length ? "There are no earlier messages." : "No messages yet.";
    const wait = (account.problem ?? timeline.problem) ? "Waiting for the node…" : "Loading…";
    render(this.start, room.role && (older === null && isWhole ? start : wait));
    renderRows(list, account, room, timeline);

    const wanted =
      account.wanted && list.querySelector(`[data-key="${CSS.escape(account.wanted)}"]`);
    const [anchor, before = 0] = anchors.find(([row]) => row.isConnected) ?? [];
    const eyeLevel = topOf(scroller) + scroller.clientHeight / 4;
    if (wanted) scroller.scrollTop += topOf(wanted) - eyeLevel;
    else if (timeline.isAtEnd) scroller.scrollTop = scroller.scrollHeight;
    else if (anchor) scroller.scrollTop += topOf(anchor) - before;
    this.top = scroller.scrollTop;
    if (!timeline.isAtEnd) {
      const rows = [...list.querySelectorAll(".message:not(.sending, .refused)")];
      const row = rows.find((it) => topOf(it) >= eyeLevel - 1) ?? rows.at(-1);
      timeline.readerAt = row?.getAttribute("data-key") ?? timeline.start.around;
    }
    if (wanted || (account.wanted && isSettled)) {
      account.wanted = undefined;
      timeline.isAtEnd = this.isAtEnd(timeline);
    } else if (isSettled && this.below < 1) {
      timeline.isAtEnd = this.isAtEnd(timeline);
    }
  }

  private markRead(timeline: Timeline): void {
    const { account, scroller } = this;
    const { counts } = account;
    if (counts.unread === 0) account.reading.skips = false;
    if (counts.unread === 0 || account.me?.device?.read_only || timeline.older === undefined)
      return;
    const ids = idsInSight(scroller);
    if (ids.length > 0) account.reading.see(ids, counts, timeline);
  }
}
