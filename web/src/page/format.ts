import { causeOf, hasCode } from "../client/error.ts";
import { h } from "./dom.ts";

const whole = new Intl.NumberFormat();
const compact = new Intl.NumberFormat(undefined, {
  notation: "compact",
  maximumSignificantDigits: 3,
});
const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });

export const count = (value: number) => whole.format(value).replace("-", "−");
export const brief = (value: number) => compact.format(value);
export const timeOfDay = (time: Date) => clock.format(time);

export function bytes(value: number): string {
  const power = Math.min(Math.floor(Math.log10(Math.max(value, 1)) / 3), 4);
  return `${brief(value / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export const shortId = (id: string) => id.slice(0, 8);
export const nodeId = (id: string) => h("code", { title: `Node ${id}` }, shortId(id));

/** An error's message as a sentence. */
export function sentence(error: unknown): string {
  if (hasCode(error, "disconnected")) return sentence(causeOf(error));
  const text = error instanceof Error ? error.message : String(error);
  return `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
}
