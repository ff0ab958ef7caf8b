// Work over time: what this node gave rises from the axis, and what it took hangs below.

import type { Bucket, Series, Work } from "../client/index.ts";
import { h, svg } from "../page/dom.ts";
import { brief, count, timeOfDay } from "../page/format.ts";
import { percent } from "./parts.ts";
import { KINDS, sum, total } from "./work.ts";

/** The part of its slot that a bar fills. */
const BAR_WIDTH = 0.72;
const TIME_LABELS = 6;
/** Seconds between time labels. */
const LABEL_STEPS = [120, 600, 4 * 3600];

/** The least round number, with a round half, that is no less than `value`. */
function roundUp(value: number): number {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * ([1, 2, 3, 4, 6, 8].find((times) => unit * times >= value) ?? 10);
}

export function chart({ step_s, capacity, buckets }: Series): Element {
  const span = step_s * capacity;
  const end = (buckets.at(-1)?.start_s ?? 0) + step_s;
  const x = (time_s: number) => 1 - (end - time_s) / span;
  const shown = buckets.filter(({ start_s }) => x(start_s) >= 0);
  const peak = Math.max(0, ...shown.flatMap(({ gave, took }) => [total(gave), total(took)]));
  const top = roundUp(Math.max(peak, 10));

  const stack = (work: Work, direction: -1 | 1, start_s: number) => {
    let edge = 0.5;
    return KINDS.filter((kind) => work[kind] > 0).map((kind) => {
      const [from, height] = [edge, work[kind] / top / 2];
      edge += direction * height;
      return svg("rect", {
        class: kind,
        x: percent(x(start_s) + (1 - BAR_WIDTH) / 2 / capacity),
        y: percent(Math.min(from, edge)),
        width: percent(BAR_WIDTH / capacity),
        height: percent(height),
      });
    });
  };
  const bars = shown.map((bucket) => {
    const { start_s, gave, took } = bucket;
    const slot = { x: percent(x(start_s)), width: percent(1 / capacity), height: "100%" };
    return svg(
      "g",
      { class: "bucket", "data-key": start_s },
      svg("title", {}, describe(bucket)),
      svg("rect", { class: "slot", ...slot }),
      stack(gave, -1, start_s),
      stack(took, 1, start_s),
      bucket.refused > 0 &&
        svg("circle", {
          class: "refusal",
          cx: percent(x(start_s + step_s / 2)),
          cy: "100%",
          r: 2.5,
        }),
    );
  });

  const grid = [1, 0.5, 0, -0.5, -1].map((level) => {
    const y = percent((1 - level) / 2);
    return [
      svg("line", { x2: "100%", y1: y, y2: y }),
      svg("text", { class: "value", x: -8, y }, brief(Math.abs(level) * top)),
    ];
  });
  const axis = svg("line", { class: "axis", x2: "100%", y1: "50%", y2: "50%" });
  const every = LABEL_STEPS.find((step) => span / step <= TIME_LABELS) ?? span;
  const times = Array.from({ length: TIME_LABELS }, (_, back) => end - (end % every) - back * every)
    .filter((time_s) => x(time_s) > 0.03 && x(time_s) < 0.98)
    .map((time_s) => {
      const place = { class: "time", x: percent(x(time_s)), y: "100%", dy: 20 };
      return svg("text", place, timeOfDay(new Date(1000 * time_s)));
    });

  const of = (side: "gave" | "took") => count(sum(shown.map((bucket) => total(bucket[side]))));
  const label = `In this period this node gave ${of("gave")} units and took ${of("took")}.`;
  return h(
    "figure",
    "chart",
    svg("svg", { role: "img", "aria-label": label }, grid, bars, axis, times),
    h("span", "side gave", "Gave"),
    h("span", "side took", "Took"),
    peak === 0 && h("figcaption", "muted", "No work was signed for in this period."),
  );
}

function describe({ start_s, gave, took, refused }: Bucket): string {
  const kinds = (work: Work) => KINDS.map((kind) => `${kind} ${count(work[kind])}`).join(", ");
  const time = new Date(1000 * start_s).toLocaleTimeString();
  return `${time}\nGave: ${kinds(gave)}\nTook: ${kinds(took)}\nRefused: ${count(refused)} requests`;
}
