// The node's own figures: its totals, refusals, storage and repair.

import type { Peer, Status, StoreStatus, Work } from "../client/index.ts";
import { h, type Child } from "../page/dom.ts";
import { brief, bytes, count, nodeId } from "../page/format.ts";
import { bar, card, facts } from "./parts.ts";
import { KIND_NAMES, KINDS, sides, sum, sumWork, total } from "./work.ts";

/** From here the disk is shown as nearly full. */
const NEARLY_FULL = 0.85;

export function totals(node: string, peers: Peer[]): Element {
  const links = peers.map((peer) => sides(node, peer));
  const tile = (name: string, units: number, note: Child) =>
    h(
      "div",
      "card",
      h("h2", {}, name),
      h(
        "p",
        { class: "big", title: count(units) },
        brief(units),
        h("small", {}, " signed\u00a0units"),
      ),
      h("p", "muted", note),
    );
  const work = (name: string, work: Work) => {
    const kinds = KINDS.map((kind) => h("span", {}, `${KIND_NAMES[kind]} ${brief(work[kind])}`));
    return tile(name, total(work), kinds);
  };
  const owed = (sign: 1 | -1) => sum(peers.map(({ balance }) => Math.max(sign * balance, 0)));
  const wasForgiven = sum(links.map((link) => link.wasForgiven));
  return h(
    "div",
    "totals",
    work("We gave", sumWork(links.map((link) => link.gave))),
    work("We took", sumWork(links.map((link) => link.took))),
    tile(
      "We forgave",
      sum(links.map((link) => link.forgave)),
      `We were forgiven ${brief(wasForgiven)}`,
    ),
    tile("Owed to us", owed(1), `We owe ${brief(owed(-1))}`),
  );
}

export function health({ counters, store }: Status): Element {
  const counter = (name: string) => count(counters[name] ?? 0);
  // The table of neighbours has only those that their limits caused.
  const causes = Object.keys(counters).flatMap((name): [string, string][] => {
    const cause = /^refusals_sent_as_(.+)/.exec(name)?.[1]?.replaceAll("_", " ");
    return cause ? [[`… as ${cause}`, counter(name)]] : [];
  });
  const refusals = card(
    "Refusals",
    h("span", "muted", "since the node started"),
    facts(
      ["Neighbours' requests, for any cause", counter("refusals_sent")],
      ...causes,
      ["Our users' publishes", counter("publishes_refused")],
      ["Our users' reads", counter("pages_refused")],
      ["Turned away at the API", counter("api_requests_shed")],
    ),
  );
  const none = card(
    "Storage and repair",
    null,
    h("p", "muted", "This node relays, and stores nothing."),
  );
  return h("div", "health", refusals, store ? [storage(store), repair(store)] : none);
}

function storage({ log, replica }: StoreStatus): Element {
  const used = log.bytes / log.max_bytes;
  return card(
    "Storage",
    bar([[used < NEARLY_FULL ? "store" : "warn", used]]),
    facts(
      ["Disk", `${bytes(log.bytes)} of ${bytes(log.max_bytes)}`],
      ["Messages", count(log.messages)],
      ["Spans of the ring served", `${count(replica.ready_spans)} of ${count(replica.spans)}`],
      ["Damage", log.damage > 0 ? h("span", "bad", "Found; see the log") : "None"],
    ),
  );
}

function repair({ replica, leaving }: StoreStatus): Element {
  const { backlog, silent, copied_messages, copied_bytes, handed_over } = replica;
  const [tone, state] = leaving
    ? ["warn", handed_over ? "Handed over" : "Leaving"]
    : backlog > 0
      ? ["warn", "Copying"]
      : silent.length > 0
        ? ["warn", "Covering for a keeper"]
        : ["good", "Up to date"];
  return card(
    "Repair",
    h("span", `dot ${tone}`, state),
    facts(
      ["Messages still to copy", count(backlog)],
      ["Messages copied in", count(copied_messages)],
      ["Data copied in", bytes(copied_bytes)],
      ["Silent keepers", silent.length > 0 ? silent.map((id) => [" ", nodeId(id)]) : "None"],
    ),
  );
}
