// A topic's messages as elements.

import { causeOf } from "../client/error.ts";
import type { Hello, Message } from "../client/index.ts";
import { button, h, type Child } from "../page/dom.ts";
import { bytes, nodeId, sentence, shortId, timeOfDay } from "../page/format.ts";
import type { Topic } from "./topic.ts";
import type { Outgoing, Sender } from "./sender.ts";
import { textOf } from "./text.ts";

/** A sender's messages this close together stand under one heading. */
export const RUN_MS = 5 * 60_000;
/** As many as the style sheet has. */
const HUES = 10;

export const day = new Intl.DateTimeFormat(undefined, { dateStyle: "full" });
export const dateAndTime = new Intl.DateTimeFormat(undefined, {
  dateStyle: "medium",
  timeStyle: "short",
});
/** Rows are built once for each form that they take, since a busy topic is redrawn often. */
const built = new WeakMap<Message, { form: string; row: Element }>();

/** The first node seen under each short id. */
const nodes = new Map<string, string>();

interface Said extends Pick<Message, "sender" | "origin" | "verified"> {
  time: Date;
}

export function rows(topic: Topic, me: Hello): Child[] {
  const { echoes } = topic;
  const hidden = new Set(echoes.values());
  let last: Said | undefined;
  let newest = new Date(0);
  /** The rule for a new day, if any, whether `said` continues the last sender's run, and whether it is late. */
  const follow = (said: Said) => {
    const [before, date] = [last, said.time.toDateString()];
    const isNewDay = said.time > newest && date !== newest.toDateString();
    const isLate = +newest - +said.time > RUN_MS;
    [last, newest] = [said, said.time > newest ? said.time : newest];
    if (isNewDay || !before) {
      return [
        h("h2", { class: "day", "data-key": date }, day.format(said.time)),
        false,
        false,
      ] as const;
    }
    const sameAuthor = (["sender", "origin", "verified"] as const).every(
      (it) => before[it] === said[it],
    );
    return [null, sameAuthor && Math.abs(+said.time - +before.time) < RUN_MS, isLate] as const;
  };

  const { edge, hasOlder } = topic.history;
  const stored = topic.messages.map((message, index) => {
    const unread = hasOlder && index > 0 && message.id === edge?.id && unreadStretch();
    const expired = topic.gaps.has(message.id) && gap(message.id);
    if (hidden.has(message)) return [unread, expired];
    const said = { ...message, time: new Date(message.sent_at) };
    const [rule, continues, isLate] = follow(said);
    const copies = topic.receipts.get(message)?.copies;
    const form = `${message.id} ${continues} ${isLate} ${copies?.length}`;
    if (built.get(message)?.form !== form) {
      const content = [body(message), copies && storedOn(copies)];
      built.set(message, {
        form,
        row: row(
          form,
          "",
          [!continues && heading(said, me), isLate && delayed(said.time)],
          content,
        ),
      });
    }
    return [unread, rule, built.get(message)?.row, expired];
  });

  const unconfirmed = topic.unsent.map((outgoing) => {
    const said = { sender: me.user, origin: me.node, verified: true, time: new Date() };
    const head = !follow(said)[1] && heading(said, me);
    return unsentRow(topic.sender, outgoing, { head, hasEcho: echoes.has(outgoing) });
  });
  return [
    topic.history.older === null && topic.gaps.has(null) && gap("start"),
    stored,
    unconfirmed,
  ];
}

export function unsentRow(
  sender: Sender,
  outgoing: Outgoing,
  {
    head,
    hasEcho = false,
    mayResend = true,
  }: { head: Child; hasEcho?: boolean; mayResend?: boolean },
): Element {
  const state = outgoing.problem?.temporary === false ? "refused" : "sending";
  return row(`unsent ${outgoing.unsent.key}`, state, head, [
    textOf(outgoing.unsent.text, outgoing, { isMarkdown: !!outgoing.unsent.room }),
    progress(sender, outgoing, hasEcho, mayResend),
  ]);
}

export const delayed = (time: Date) =>
  h("p", "aside warn", `Delayed. It was sent ${dateAndTime.format(time)}.`);

export const unsentBadge = () => h("span", "badge refused", "unsent");

function unreadStretch(): Element {
  const text = "Messages from before this point are still to be loaded";
  return h("p", { class: "day muted", "data-key": "unread" }, text);
}

function gap(after: string): Element {
  const text = "Messages may have expired here before they were read";
  return h("p", { class: "day warn", "data-key": `gap ${after}` }, text);
}

function row(key: string, state: string, head: Child, content: Child[]): Element {
  return h("article", { class: `message ${state}`, "data-key": key }, head, h("div", {}, content));
}

export const isOwnNode = (id: string, { node, siblings = [] }: Hello) =>
  id === node || siblings.some((it) => it.node === id);

/** Another node may call its users anything, so their node stands beside their name. */
function heading({ sender, origin, verified, time }: Said, me: Hello): Child {
  return h(
    "header",
    {},
    avatar(sender, origin),
    h("bdi", "sender", sender),
    verified ? !isOwnNode(origin, me) && nodeName(origin, me) : unverified(),
    clock(time),
  );
}

export function avatar(name: string, id: string): Element {
  const hue = [...name, ...id].reduce((sum, char) => sum + char.charCodeAt(0), 0) % HUES;
  return h("span", { class: `avatar hue-${hue}`, "aria-hidden": "true" }, [...name][0]);
}

export const clock = (time: Date) =>
  h("time", { datetime: time.toISOString(), title: time.toLocaleString() }, timeOfDay(time));

/** Eight digits can be matched by trying keys, so a node that looks like another is written out. */
function nodeName(origin: string, me: Hello): Element {
  const short = shortId(origin);
  if (!nodes.has(short)) nodes.set(short, short === shortId(me.node) ? me.node : origin);
  const title = `Node ${origin}, whose id starts like another's`;
  return nodes.get(short) === origin
    ? nodeId(origin)
    : h("code", { class: "warn", title }, origin.slice(0, 16));
}

function unverified(): Element {
  const title = "Not signed by its node: anyone who knows this topic could have written it";
  return h("code", { class: "warn", title }, "unverified");
}

function body(message: Message): Child {
  const { text, base64 = "" } = message;
  if (text) return textOf(text, message, { isMarkdown: false });
  return h("p", "text muted", base64 ? `Binary data, ${bytes(atob(base64).length)}` : "Empty");
}

function storedOn(copies: string[]): Element {
  const title = `On the disks of ${copies.map(shortId).join(", ")}`;
  return h("p", { class: "state stored", title }, `Stored on ${copies.length} nodes`);
}

function progress(
  sender: Sender,
  outgoing: Outgoing,
  hasEcho: boolean,
  mayResend: boolean,
): Element {
  const { problem, unsent } = outgoing;
  if (!problem) return h("p", "state", "Sending…");
  const explain = (tone: string, verdict: string, why: string, ...buttons: Element[]) =>
    h("p", `state explained ${tone}`, h("span", {}, h("strong", {}, verdict), why), buttons);
  const discard = (label: string) => button(label, () => sender.discard(unsent.key));
  if (problem.temporary) {
    const wasTried = !!unsent.stamp || unsent.triedAs !== undefined;
    const caution = wasTried ? " It may appear even if you discard it." : "";
    return explain("warn", "Retrying. ", sentence(causeOf(problem)) + caution, discard("Discard"));
  }
  if (problem.code !== "unconfirmed") {
    return explain("bad", "Refused. ", sentence(problem), discard("Discard"));
  }
  if (!mayResend) return explain("warn", "Unconfirmed. ", sentence(problem), discard("Discard"));
  const why = hasEcho
    ? "A copy exists, but three were never acknowledged, so others may lack it. Sent again, it could show twice."
    : `${sentence(problem)} Sent again, it could show twice.`;
  const again = button("Send again", () => sender.sendAgain(outgoing));
  return explain("warn", "Unconfirmed. ", why, again, discard(hasEcho ? "Dismiss" : "Discard"));
}
