// Work over time: what this node gave rises from the axis, and what it took hangs below.

import type { Bucket, Series, Work } from "../client/index.ts";
import { h, svg, type Child } from "../page/dom.ts";
import { brief, count, timeOfDay } from "../page/format.ts";
import { percent } from "./parts.ts";
import { KINDS, sum, total } from "./work.ts";

/** The part of its slot that a bar fills. */
const BAR_WIDTH = 0.72;
const TIME_LABELS = 6;
/** Seconds between time labels. */
const LABEL_STEPS = [120, 600, 4 * 3600];

/** The least round number, with a round half, that is no less than `value`. */
export function roundUp(value: number): number {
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

  const bars = shown.map((bucket) => {
    const { start_s, gave, took } = bucket;
    const slot = { x: percent(x(start_s)), width: percent(1 / capacity), height: "100%" };
    return svg(
      "g",
      { class: "bucket", "data-key": start_s },
      svg("title", {}, describe(bucket)),
      svg("rect", { class: "slot", ...slot }),
      stack(gave, -1, { x: x(start_s), width: 1 / capacity, top }),
      stack(took, 1, { x: x(start_s), width: 1 / capacity, top }),
      bucket.refused > 0 &&
        svg("circle", {
          class: "refusal",
          cx: percent(x(start_s + step_s / 2)),
          cy: "100%",
          r: 2.5,
        }),
    );
  });

  const every = LABEL_STEPS.find((step) => span / step <= TIME_LABELS) ?? span;
  const times = Array.from({ length: TIME_LABELS }, (_, back) => end - (end % every) - back * every)
    .filter((time_s) => x(time_s) > 0.03 && x(time_s) < 0.98)
    .map((time_s) => {
      const place = { class: "time", x: percent(x(time_s)), y: "100%", dy: 20 };
      return svg("text", place, timeOfDay(new Date(1000 * time_s)));
    });

  const of = (side: "gave" | "took") => count(sum(shown.map((bucket) => total(bucket[side]))));
  const label = `In this period this node gave ${of("gave")} units and took ${of("took")}.`;
  const note = peak === 0 && h("figcaption", "muted", "No work was signed for in this period.");
  return mirrored({ label, top, format: brief, sides: ["Gave", "Took"] }, [bars, times], note);
}

/** One bar, up or down from the axis. Its parts take the colours of the kinds of work. */
export function stack(
  parts: Partial<Work>,
  direction: -1 | 1,
  { x, width, top }: { x: number; width: number; top: number },
): Element[] {
  let edge = 0.5;
  return KINDS.filter((kind) => parts[kind]).map((kind) => {
    const [from, height] = [edge, (parts[kind] ?? 0) / top / 2];
    edge += direction * height;
    return svg("rect", {
      class: kind,
      x: percent(x + (width * (1 - BAR_WIDTH)) / 2),
      y: percent(Math.min(from, edge)),
      width: percent(width * BAR_WIDTH),
      height: percent(height),
    });
  });
}

interface Frame {
  label: string;
  /** The value at the upper and the lower edge. */
  top: number;
  format: (value: number) => string;
  sides: [up: string, down: string];
}

export function mirrored({ label, top, format, sides }: Frame, marks: Child, note?: Child) {
  const grid = [1, 0.5, 0, -0.5, -1].map((level) => {
    const y = percent((1 - level) / 2);
    return [
      svg("line", { x2: "100%", y1: y, y2: y }),
      svg("text", { class: "value", x: -8, y }, format(Math.abs(level) * top)),
    ];
  });
  const axis = svg("line", { class: "axis", x2: "100%", y1: "50%", y2: "50%" });
  return h(
    "figure",
    "chart",
    svg("svg", { role: "img", "aria-label": label }, grid, marks, axis),
    h("span", "side gave", sides[0]),
    h("span", "side took", sides[1]),
    note,
  );
}

function describe({ start_s, gave, took, refused }: Bucket): string {
  const kinds = (work: Work) => KINDS.map((kind) => `${kind} ${count(work[kind])}`).join(", ");
  const time = new Date(1000 * start_s).toLocaleTimeString();
  return `${time}\nGave: ${kinds(gave)}\nTook: ${kinds(took)}\nRefused: ${count(refused)} requests`;
}
