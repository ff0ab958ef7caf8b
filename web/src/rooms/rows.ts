// A room's messages as elements.

import { avatar, clock, day, delayed, RUN_MS, unsentRow } from "../chat/rows.ts";
import { textOf } from "../chat/text.ts";
import type { Quote, Reaction, Room } from "../client/rooms.ts";
import { button, h, render, type Child } from "../page/dom.ts";
import { count } from "../page/format.ts";
import type { Account } from "./account.ts";
import { react, showActions } from "./actions.ts";
import { attachment } from "./files.ts";
import { idIfAlike, isAlike } from "./names.ts";
import { showPerson } from "./people.ts";
import type { Row, Timeline } from "./timeline.ts";

/** As many characters as the node quotes. */
const QUOTED = 120;

/** A row is built once for each form that it takes, since the list is redrawn as it scrolls. */
const forms = new WeakMap<Element, { message: Row; form: string }>();

export function renderRows(list: Element, account: Account, room: Room, timeline: Timeline): void {
  const outbox = account.outbox(room.id);
  const elements = () => new Map([...list.children].map((it) => [it.getAttribute("data-key"), it]));
  const [live, built] = [elements(), new Map<string, { message: Row; form: string }>()];
  const isNew = (it: Row) => it.position > account.newAfter && it.account !== account.me?.account;
  const firstNew = timeline.messages.find(isNew);
  let today = new Date(0);
  const rows = timeline.messages.map((message, at) => {
    const last = timeline.messages[at - 1];
    const time = new Date(message.sent_at);
    // A message that was delayed stands under the day on which it came.
    const isNewDay = time > today && time.toDateString() !== today.toDateString();
    const continues =
      !(isNewDay || message.late || last?.late || message.reply_to || message === firstNew) &&
      last?.account === message.account &&
      last.name === message.name &&
      Math.abs(+time - +new Date(last.sent_at)) < RUN_MS;
    if (isNewDay) today = time;
    const form = `${continues} ${message.revision} ${room.role} ${account.linked === message.id} ${isAlike(message)}`;
    const element = live.get(message.id);
    const known = element && forms.get(element);
    built.set(message.id, { message, form });
    return [
      isNewDay && h("h2", { class: "day", "data-key": time.toDateString() }, day.format(time)),
      message === firstNew && h("p", { class: "day new", "data-key": "new" }, "New messages"),
      known?.message === message && known.form === form
        ? element
        : row(account, room, message, continues),
    ];
  });
  const [{ me }, last] = [account, timeline.messages.at(-1)];
  const isOurRun =
    last &&
    !last.late &&
    last.account === me?.account &&
    last.name === me.name &&
    Date.now() - +new Date(last.sent_at) < RUN_MS;
  const head = me && !isOurRun && heading(me, h("bdi", "sender", me.name), new Date());
  const mayResend = account.mayWrite(room);
  render(
    list,
    rows,
    outbox.shown.map((it, at) => unsentRow(outbox, it, { head: at === 0 && head, mayResend })),
  );
  for (const [key, element] of elements()) {
    const form = key && built.get(key);
    if (form) forms.set(element, form);
  }
}

function row(account: Account, room: Room, message: Row, continues: boolean): Element {
  const { id, name, text, reply_to } = message;
  const time = new Date(message.sent_at);
  const showSender = () => showPerson(account, account.current ?? room, message);
  const sender = button(h("bdi", "sender", name), showSender, { class: "person" });
  const states = [message.mentions_me && "for-me", account.linked === id && "linked"];
  const jump = () => account.open(room.id, reply_to?.id);
  return h(
    "article",
    { class: ["message", ...states].filter(Boolean).join(" "), "data-key": id },
    !continues && heading(message, sender, time),
    message.late && delayed(time),
    reply_to && button(quote(reply_to), jump, { class: "quote", disabled: !reply_to.name }),
    h(
      "div",
      {},
      attachment(account, message),
      text === null
        ? h("p", "text muted", "A kind of message that this node cannot show")
        : textOf(text, message),
      message.edited && h("small", "muted", "edited"),
    ),
    message.reactions.length > 0 &&
      h(
        "p",
        "reactions",
        message.reactions.map((it) => chip(account, room, message, it)),
      ),
    button("⋯", () => showActions(account, room, message), {
      class: "quiet more",
      "aria-label": "Actions",
      "aria-haspopup": "dialog",
    }),
  );
}

function heading(
  { name, account }: Pick<Row, "name" | "account">,
  sender: Element,
  time: Date,
): Element {
  return h("header", {}, avatar(name, account), sender, idIfAlike({ name, account }), clock(time));
}

export function quote({ name, text }: Omit<Quote, "id">): Child {
  if (name === null) return h("span", "muted", "A message that is not shown");
  const start = [...(text ?? "").slice(0, 2 * QUOTED)].slice(0, QUOTED + 1).join("");
  return [h("bdi", "quoted-name", name), h("bdi", "quoted-text", start)];
}

function chip(account: Account, room: Room, message: Row, it: Reaction): Element {
  const others = it.count - it.names.length;
  return button(`${it.emoji} ${count(it.count)}`, () => react(account, message, it.emoji), {
    "data-key": it.emoji,
    "aria-pressed": String(it.mine),
    title: it.names.join(", ") + (others > 0 ? ` and ${count(others)} more` : ""),
    disabled: !account.mayWrite(room),
  });
}
