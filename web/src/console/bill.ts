// The bytes that the operator pays for: this month's, its projection, and each day's.

import type { Bill, Bytes } from "../client/index.ts";
import { h, svg } from "../page/dom.ts";
import { bytes } from "../page/format.ts";
import { mirrored, roundUp, stack } from "./chart.ts";
import { card, facts, percent } from "./parts.ts";

const DAY_MS = 86_400_000;
const DAYS = 62;
/** Days between labels. */
const LABEL_STEP = 14;

const gb = new Intl.NumberFormat(undefined, { style: "unit", unit: "gigabyte" });
const dayAndMonth = new Intl.DateTimeFormat(undefined, {
  month: "short",
  day: "numeric",
  timeZone: "UTC",
});

const sent = (it: Bytes) => it.given_to_nodes + it.given_to_users;
const received = (it: Bytes) => it.taken_from_nodes + it.taken_from_users;

export function bill({ month, so_far, projected }: Bill, days: Record<string, Bytes>): Element {
  const figures = (of: typeof sent) => [
    gb.format(of(so_far) / 1e9),
    projected &&
      h("span", "muted", `, and ${gb.format(Math.round(of(projected) / 1e8) / 10)} by its end`),
  ];
  const legend = [h("span", "key store", "Other nodes"), h("span", "key send", "Our users")];
  return card(
    "Bandwidth",
    [
      h("span", "muted grow", projected ? "in each day" : "a projection needs an hour's run"),
      h("div", "legend", legend),
    ],
    facts([`Sent in ${month}`, figures(sent)], [`Received in ${month}`, figures(received)]),
    chart(days),
  );
}

function chart(days: Record<string, Bytes>): Element {
  const all = Object.entries(days);
  const today = Math.max(...all.map(([date]) => Date.parse(date)), 0);
  const x = (time: number) => 1 - ((today - time) / DAY_MS + 1) / DAYS;
  const top = roundUp(Math.max(1000, ...all.flatMap(([, it]) => [sent(it), received(it)])));
  const bars = all.map(([date, it]) => {
    const slot = { x: x(Date.parse(date)), width: 1 / DAYS, top };
    return svg(
      "g",
      { class: "day-bar", "data-key": date },
      svg("title", {}, `${date}\nSent: ${bytes(sent(it))}\nReceived: ${bytes(received(it))}`),
      stack({ store: it.given_to_nodes, send: it.given_to_users }, -1, slot),
      stack({ store: it.taken_from_nodes, send: it.taken_from_users }, 1, slot),
    );
  });
  const labels = Array.from({ length: Math.ceil(DAYS / LABEL_STEP) }, (_, back) => {
    const time = today - (back * LABEL_STEP + 1) * DAY_MS;
    const place = { class: "time", x: percent(x(time) + 0.5 / DAYS), y: "100%", dy: 20 };
    return svg("text", place, dayAndMonth.format(time));
  });
  const label = `The bytes that this node sent and received on each of the last ${DAYS} days.`;
  return mirrored({ label, top, format: bytes, sides: ["Sent", "Received"] }, [bars, labels]);
}
