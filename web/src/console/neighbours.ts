// Each neighbour against its limits, and on request the whole of its account.

import type { Peer, Standing, Work } from "../client/index.ts";
import { button, h } from "../page/dom.ts";
import { brief, count, nodeId, shortId } from "../page/format.ts";
import { bar, card, figure, LongList, workBar } from "./parts.ts";
import { operatorName } from "./shares.ts";
import { KIND_NAMES, KINDS, sides, total } from "./work.ts";

/** Name and tone, in the order of the list: those that may need attention come first. */
const STANDINGS: Record<Standing, [string, string]> = {
  cut_off: ["Cut off", "bad"],
  throttled: ["Throttled", "warn"],
  indebted: ["Indebted", "warn"],
  in_credit: ["In credit", "good"],
  contributor: ["Good standing", "good"],
  newcomer: ["Newcomer", "plain"],
};
const COLUMNS = ["Neighbour", "Standing", "We gave", "We took", "Owes us", "Against its limits"];

export class Neighbours {
  private readonly opened = new Set<string>();
  private readonly list: LongList;

  constructor(private readonly changed: () => void) {
    this.list = new LongList(changed);
  }

  view(node: string, peers: Peer[]): Element {
    const rank = ({ standing }: Peer) => Object.keys(STANDINGS).indexOf(standing);
    // Honest neighbours pass in and out of credit all the time, which must not shuffle the rows.
    const group = (peer: Peer) => Math.min(rank(peer), 3) + (peer.connected ? 0 : 4);
    const sorted = peers.toSorted((a, b) => group(a) - group(b) || a.id.localeCompare(b.id));
    const shown = this.list.shown(sorted);
    const links = peers.map((peer) => sides(node, peer));
    const most = Math.max(...links.flatMap(({ gave, took }) => [total(gave), total(took)]));
    const connected = peers.filter((peer) => peer.connected).length;
    const head = [...COLUMNS, "Refused at those"].map((name) => h("th", { scope: "col" }, name));
    return card(
      "Neighbours",
      h(
        "span",
        "muted",
        `Gave, took and owes count only signed work. ${count(connected)} of ${count(peers.length)} connected`,
      ),
      peers.length === 0
        ? h("p", "muted", "This node has no neighbours yet.")
        : h(
            "table",
            "neighbours",
            h("thead", {}, h("tr", {}, head)),
            shown.map((peer) => this.rows(node, peer, most)),
          ),
      this.list.more(peers),
    );
  }

  private rows(node: string, peer: Peer, most: number): Element {
    const { gave, took } = sides(node, peer);
    const [standing, tone] = STANDINGS[peer.standing];
    const refusesUs =
      peer.refuses_us && (peer.refuses_us === "cut_off" ? "Cuts us off" : "Throttles us");
    const open = this.opened.has(peer.id);
    const toggle = () => {
      if (!this.opened.delete(peer.id)) this.opened.add(peer.id);
      this.changed();
    };
    const work = (work: Work) => h("td", {}, figure(brief(total(work)), workBar(work, most)));
    const summary = h(
      "tr",
      { class: "summary", onclick: toggle },
      h(
        "th",
        { scope: "row" },
        // Its clicks reach the row.
        h("button", { type: "button", "aria-expanded": String(open) }, nodeId(peer.id)),
        operatorName(peer.operator_name),
        h("small", "muted", peer.connected ? peer.version : "offline"),
      ),
      h(
        "td",
        {},
        h("span", `pill ${tone}`, standing),
        refusesUs && h("span", "pill bad", refusesUs),
      ),
      work(gave),
      work(took),
      h("td", {}, count(peer.balance)),
      h("td", {}, limits(peer, tone)),
      h("td", {}, count(peer.throttled_total + peer.refused_total)),
    );
    const detail = open && h("tr", "detail", h("td", { colspan: 7 }, account(node, peer)));
    return h("tbody", { "data-key": peer.id }, summary, detail);
  }
}

/** What the limits apply to. Credit does not make room for more unsigned work. */
const pressure = ({ live, unsigned }: Peer) => Math.max(live.exposure, unsigned + live.reserved);

function limits(peer: Peer, tone: string): Element {
  const full = peer.hard_limit || 1;
  const text = [brief(pressure(peer)), h("span", "muted", ` / ${brief(peer.hard_limit)}`)];
  return figure(text, bar([[tone, pressure(peer) / full]], peer.soft_limit / full));
}

function account(node: string, peer: Peer): Element {
  const { gave, took, forgave, wasForgiven } = sides(node, peer);
  const line = (name: string, work: Work, forgiven: number) =>
    h(
      "tr",
      {},
      h("th", { scope: "row" }, name),
      [...KINDS.map((kind) => work[kind]), forgiven].map((units) => h("td", {}, count(units))),
    );
  const head = ["Signed", ...KINDS.map((kind) => KIND_NAMES[kind]), "Forgiven"];
  const standsAt =
    `Stands at ${count(pressure(peer))}, with ${count(peer.unsigned)} unsigned. ` +
    `Slowed at ${count(peer.soft_limit)}, cut off at ${count(peer.hard_limit)}.`;
  return h(
    "div",
    "account",
    h(
      "dl",
      {},
      [
        ["Why", peer.reason],
        ["Remedy", peer.remedy],
        ["Limits", standsAt],
        [peer.member ? "Member" : "Stranger", h("code", {}, peer.id)],
      ].map(([name, text]) => [h("dt", {}, name), h("dd", {}, text)]),
    ),
    h(
      "div",
      {},
      h(
        "table",
        {},
        h(
          "tr",
          {},
          head.map((name) => h("th", { scope: "col" }, name)),
        ),
        line("We gave", gave, forgave),
        line("We took", took, wasForgiven),
      ),
      button("Export signed statement", () => exportStatement(node, peer), {
        disabled: !peer.checkpoint,
        title: "Check it anywhere with: ledgerpost statement verify FILE",
      }),
    ),
  );
}

/** Saves the checkpoint as the API gave it, which is the form that `statement verify` reads. */
function exportStatement(node: string, { id, checkpoint }: Peer): void {
  const file = new Blob([JSON.stringify(checkpoint, null, 2), "\n"], { type: "application/json" });
  const href = URL.createObjectURL(file);
  h("a", { href, download: `statement-${shortId(node)}-${shortId(id)}.json` }).click();
  URL.revokeObjectURL(href);
}
