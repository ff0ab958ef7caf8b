// The open room: its header, its messages and its composer.

import { avatar, clock, day, RUN_MS } from "../chat/rows.ts";
import { textOf } from "../chat/text.ts";
import { isTemporary } from "../client/error.ts";
import type { Room, RoomMessage } from "../client/rooms.ts";
import { Dialog } from "../page/dialog.ts";
import { button, h, render, submitted, type Child } from "../page/dom.ts";
import { sentence } from "../page/format.ts";
import type { Account } from "./account.ts";
import { accountId, moderates, showPerson } from "./people.ts";
import { showRoom, titleOf } from "./settings.ts";
import type { Timeline, Unsent } from "./timeline.ts";

/** This close to either end counts as being there. */
const NEAR_PX = 60;

export class RoomPane {
  private readonly header = h("header", "bar");
  private readonly notice = h("div", { role: "status" });
  private readonly start = h("div", "start muted");
  private readonly list = h("div", { role: "log", "aria-label": "Messages" });
  private readonly scroller = h("div", { class: "scroller", tabindex: 0 }, this.start, this.list);
  private readonly composer = h("textarea", {
    rows: 1,
    dir: "auto",
    "aria-label": "Message",
    onkeydown: (event) => this.press(event),
    oninput: () => this.type(),
  });
  private readonly form = h(
    "form",
    { class: "composer", onsubmit: submitted(() => this.send()) },
    this.composer,
    h("button", "primary", "Send"),
  );
  readonly element = h(
    "main",
    {},
    this.header,
    this.notice,
    h("div", "transcript", this.scroller),
    this.form,
  );
  private timeline?: Timeline;
  /** Where the list was last seen or put. */
  private top = 0;

  constructor(private readonly account: Account) {
    this.scroller.onscroll = account.changed;
    new ResizeObserver(account.changed).observe(this.scroller);
  }

  /** The next room starts at its newest message. */
  hide(): void {
    if (this.timeline) this.timeline.isAtEnd = true;
    this.timeline = undefined;
  }

  /** `menu` opens the list of rooms on a narrow screen. */
  show(room: Room, menu: Element): void {
    const { account, scroller } = this;
    const timeline = account.timeline(room.id);
    if (this.timeline !== timeline) {
      this.hide();
      this.timeline = timeline;
      this.composer.value = account.saved.draftIn(room.id);
      if (!document.querySelector("dialog[open]")) this.composer.focus();
    } else if (scroller.scrollTop !== this.top) {
      timeline.isAtEnd =
        scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight < NEAR_PX;
    }
    account.news.delete(room.id);
    this.composer.placeholder = `Message ${titleOf(room)}`;
    const mayWrite = room.kind === "announcements" ? moderates(room) : !!room.role;
    this.form.hidden = !mayWrite || !!account.me?.device?.read_only;
    render(
      this.header,
      menu,
      h("h1", {}, h("bdi", "room-name", titleOf(room))),
      button("Room", () => showRoom(account, room), { "aria-haspopup": "dialog" }),
    );
    const problem =
      account.problem ?? timeline.problem ?? (room.held_up && new Error(room.held_up));
    const notice = room.role
      ? !!problem && `${sentence(problem)} This room may be out of date.`
      : `You have been ${room.banned ? "banned" : "removed"} from this room.`;
    render(this.notice, notice && h("p", "notice warn", notice));
    this.showMessages(room, timeline);
  }

  private showMessages(room: Room, timeline: Timeline): void {
    const { scroller, list } = this;
    const { messages, older, unsent } = timeline;
    const top = (row?: Element) => row?.getBoundingClientRect().top ?? 0;
    const anchor = [...list.querySelectorAll("article")].find((row) => top(row) >= top(scroller));
    const before = top(anchor);
    const start =
      older !== null
        ? "Loading…"
        : messages.length
          ? "There are no earlier messages."
          : "No messages yet.";
    render(this.start, room.role && start);
    render(
      list,
      messages.map((message, index) => this.row(room, message, messages[index - 1])),
      unsent.map((it) => unsentRow(timeline, it)),
    );
    if (timeline.isAtEnd) scroller.scrollTop = scroller.scrollHeight;
    else if (anchor?.isConnected) scroller.scrollTop += top(anchor) - before;
    this.top = scroller.scrollTop;
    if (room.role && (older === undefined || this.top < NEAR_PX)) void timeline.loadOlder();
  }

  private row(room: Room, message: RoomMessage, last?: RoomMessage): Child {
    const { account, id, name, text } = message;
    const [time, lastTime] = [new Date(message.sent_at), new Date(last?.sent_at ?? 0)];
    const isNewDay = time.toDateString() !== lastTime.toDateString();
    const continues =
      !isNewDay && last?.account === account && last.name === name && +time - +lastTime < RUN_MS;
    const sender = button(h("bdi", "sender", name), () => showPerson(this.account, room, message), {
      class: "person",
    });
    const mayDelete = moderates(room) || account === this.account.me?.account;
    return [
      isNewDay && h("h2", { class: "day", "data-key": time.toDateString() }, day.format(time)),
      h(
        "article",
        { class: "message", "data-key": id },
        !continues &&
          h("header", {}, avatar(name, account), sender, accountId(account), clock(time)),
        h(
          "div",
          {},
          text === null
            ? h("p", "text muted", "A kind of message that this node cannot show")
            : textOf(text, message),
          mayDelete &&
            button("Delete", () => this.confirmDeletion(message), { class: "quiet delete" }),
        ),
      ),
    ];
  }

  private confirmDeletion({ room, id, text }: RoomMessage): void {
    const dialog = new Dialog("Delete this message for everybody?");
    const action = () =>
      this.account.call("delete", { room, message: id }).then(() => dialog.close());
    dialog.show(textOf(text ?? "", dialog), dialog.form("Delete", action));
  }

  private type(): void {
    if (!this.timeline) return;
    this.account.saved.setDraftIn(this.timeline.room, this.composer.value);
    if (this.composer.value && this.account.current?.kind === "private") this.timeline.type();
  }

  private press(event: KeyboardEvent): void {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    this.send();
  }

  private send(): void {
    if (!this.timeline) return;
    if (this.composer.value.trim()) this.timeline.send(this.composer.value);
    [this.composer.value, this.timeline.isAtEnd] = ["", true];
    this.type();
    this.composer.focus();
  }
}

function unsentRow(timeline: Timeline, unsent: Unsent): Element {
  const { problem, wasTried } = unsent;
  const isOver = !!problem && !isTemporary(problem);
  const verdict = !isOver ? "Retrying. " : wasTried ? "Unconfirmed. " : "Refused. ";
  const state = problem
    ? h(
        "p",
        `state explained ${isOver ? "bad" : "warn"}`,
        h(
          "span",
          {},
          h("strong", {}, verdict),
          sentence(problem),
          wasTried && " It may appear even if you discard it.",
        ),
        button("Discard", () => timeline.discard(unsent)),
      )
    : h("p", "state", "Sending…");
  const attributes = { class: `message ${isOver ? "refused" : "sending"}`, "data-key": unsent.key };
  return h("article", attributes, h("div", {}, textOf(unsent.text, unsent), state));
}
