// A room's messages as elements.

import { withoutMarks } from "../chat/markdown.ts";
import { avatar, clock, day, delayed, RUN_MS, unsentRow } from "../chat/rows.ts";
import { contained, textOf } from "../chat/text.ts";
import type { Fold } from "../client/community.ts";
import type { Quote, Reaction, Room } from "../client/rooms.ts";
import { button, h, render, type Child } from "../page/dom.ts";
import { count } from "../page/format.ts";
import type { Account } from "./account.ts";
import { react, showActions } from "./actions.ts";
import { attachment } from "./files.ts";
import { idIfAlike, isAlike } from "./names.ts";
import { showPerson } from "./people.ts";
import { roleLabel } from "./roles.ts";
import type { Row, Timeline } from "./timeline.ts";

/** As many characters as the node quotes. */
const QUOTED = 120;

/** So many folded messages share a line. With more, a flood would never fill the screen, and all of it would load. */
const FOLDED_TOGETHER = 20;

const FOLDS: Record<Fold, string> = {
  unapproved: "not approved yet",
  timeout: "sent in a timeout",
  slow_mode: "too quick for slow mode",
  mentions: "too many mentions",
  announcements: "only moderators write here",
  closed: "the channel was closed",
  no_channel: "its channel is unknown",
};

/** What a row shows that depends on the others. */
interface Context {
  continues: boolean;
  /** The messages in its thread. */
  replies: number;
  /** It is in a thread, and stands in that thread's channel. */
  isAside: boolean;
  /** It stands below its root, or below another message of its thread. */
  followsThread: boolean;
}

/** A row is built once for each form that it takes, since the list is redrawn as it scrolls. */
const forms = new WeakMap<Element, { message: Row; form: string }>();

export function renderRows(list: Element, account: Account, room: Room, timeline: Timeline): void {
  const outbox = account.outbox(room.id);
  const elements = () => new Map([...list.children].map((it) => [it.getAttribute("data-key"), it]));
  const [live, built] = [elements(), new Map<string, { message: Row; form: string }>()];
  const isNew = (it: Row) => it.position > account.newAfter && it.account !== account.me?.account;
  const firstNew = timeline.messages.find(isNew);
  const isFolded = (it?: Row) => !!it?.folded && !account.unfolded.has(it.id);
  const groups = foldedGroups(timeline.messages, isFolded);
  const threads = Map.groupBy(timeline.messages, (it) => it.thread?.id);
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
      last.via === message.via &&
      last.thread?.id === message.thread?.id &&
      !isFolded(last) &&
      Math.abs(+time - +new Date(last.sent_at)) < RUN_MS;
    if (isNewDay) today = time;
    // A thread's messages follow its root, so the page has them all if it has the newest.
    const loaded = threads.get(message.id)?.length ?? 0;
    const replies = timeline.newer === null ? loaded : Math.max(loaded, message.replies ?? 0);
    const isInThread = !!timeline.place.thread;
    const isAside = !isInThread && !!message.thread;
    const followsThread = !isFolded(last) && (last?.thread ?? last)?.id === message.thread?.id;
    const context = { continues, replies: isInThread ? 0 : replies, isAside, followsThread };
    const group = isFolded(message) && (groups.get(message) ?? []);
    const [isLinked, ids] = [account.linked === message.id, group && group.map(({ id }) => id)];
    const form = JSON.stringify([
      context,
      ids,
      message.revision,
      room.role,
      account.roles.of(room, message.account),
      isLinked,
      isAlike(message),
    ]);
    const element = live.get(message.id);
    const known = element && forms.get(element);
    built.set(message.id, { message, form });
    return [
      isNewDay && h("h2", { class: "day", "data-key": time.toDateString() }, day.format(time)),
      message === firstNew && h("p", { class: "day new", "data-key": "new" }, "New messages"),
      known?.message === message && known.form === form
        ? element
        : group
          ? foldedRow(account, message, group)
          : contained(
              () => row(account, room, message, context),
              (notice) =>
                h(
                  "article",
                  { class: "message", "data-key": message.id },
                  notice,
                  more(account, room, message),
                ),
            ),
    ];
  });
  const [{ me }, last] = [account, timeline.messages.at(-1)];
  const isOurRun =
    last &&
    !(last.late || last.via || last.thread?.id !== timeline.place.thread) &&
    last.account === me?.account &&
    last.name === me.name &&
    Date.now() - +new Date(last.sent_at) < RUN_MS;
  const ourName = me && [
    h("bdi", "sender", me.name),
    roleLabel(account.roles.of(room, me.account)),
  ];
  const head = me && !isOurRun && heading(me, ourName, new Date());
  const mayResend = account.mayPost(room);
  render(
    list,
    rows,
    outbox
      .shownIn(timeline.place)
      .map((it, at) => unsentRow(outbox, it, { head: at === 0 && head, mayResend })),
  );
  for (const [key, element] of elements()) {
    const form = key && built.get(key);
    if (form) forms.set(element, form);
  }
}

/** Each run of folded messages, by its first. */
function foldedGroups(messages: Row[], isFolded: (it: Row) => boolean): Map<Row, Row[]> {
  const groups = new Map<Row, Row[]>();
  let group: Row[] = [];
  for (const message of messages) {
    if (!isFolded(message) || group.length === FOLDED_TOGETHER) group = [];
    if (isFolded(message) && group.push(message) === 1) groups.set(message, group);
  }
  return groups;
}

/** The first of a `group` speaks for it, and the others are empty. None shows what a sender chose. */
function foldedRow(account: Account, { id, folded }: Row, group: Row[]): Element {
  const show = () => {
    group.forEach((it) => account.unfolded.add(it.id));
    account.changed();
  };
  const what = group.length > 1 ? `${group.length} hidden messages` : "A hidden message";
  const why = folded && group.every((it) => it.folded === folded) ? `: ${FOLDS[folded]}` : "";
  return h(
    "article",
    { class: "message folded", "data-key": id },
    group.length > 0 && button([what + why, h("span", "mark", "Show")], show, { class: "quiet" }),
  );
}

function row(account: Account, room: Room, message: Row, context: Context): Element {
  const { id, name, text, reply_to, channel, thread, folded } = message;
  const { continues, replies, isAside, followsThread } = context;
  const openThread = () => account.open(room.id, { channel, thread: thread?.id ?? id });
  const time = new Date(message.sent_at);
  const showSender = () => showPerson(account, account.current ?? room, message);
  const sender = [
    button(h("bdi", "sender", name), showSender, { class: "person" }),
    roleLabel(account.roles.of(room, message.account)),
  ];
  const states = [
    message.mentions_me && "for-me",
    account.linked === id && "linked",
    isAside && "in-thread",
  ];
  const jump = () => reply_to && account.openMessage(room.id, reply_to.id);
  return h(
    "article",
    { class: ["message", ...states].filter(Boolean).join(" "), "data-key": id },
    !continues &&
      heading(
        message,
        sender,
        time,
        isAside &&
          !followsThread &&
          thread &&
          button(["in thread", quote(thread)], openThread, { class: "quote" }),
      ),
    folded && h("p", "aside warn", `Hidden: ${FOLDS[folded]}.`),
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
    replies > 0 &&
      button(replies > 1 ? `${count(replies)} replies` : "1 reply", openThread, {
        class: "replies",
      }),
    more(account, room, message),
  );
}

const more = (account: Account, room: Room, message: Row) =>
  button("⋯", () => showActions(account, room, message), {
    class: "quiet more",
    "aria-label": "Actions",
    "aria-haspopup": "dialog",
  });

function heading(
  { name, account, via }: Pick<Row, "name" | "account" | "via">,
  sender: Child,
  time: Date,
  extra?: Child,
): Element {
  const id = idIfAlike({ name, account });
  return h("header", {}, avatar(name, account), sender, id, viaLabel(via), clock(time), extra);
}

export const viaLabel = (via?: string | null) => via && h("span", "via", "via ", h("bdi", {}, via));

export function quote({ name, text }: Omit<Quote, "id">): Child {
  if (name === null) return h("span", "muted", "A message that is not shown");
  const start = [...(text ?? "").slice(0, 2 * QUOTED)].slice(0, QUOTED + 1).join("");
  return [h("bdi", "quoted-name", name), h("bdi", "quoted-text", withoutMarks(start))];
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
