// The node's clock as far as it can be known, and the stamps that messages get from it.

import type { Message, Stamp } from "./types.ts";

/** A node takes a stamp for ten minutes, and this leaves one for the way there. */
const LIFE_US = 9 * 60e6;
/** A node takes a stamp up to 2 s ahead of its clock. */
const LEAD_US = 1e6;

export class Clock {
  private reading = { node: 0, wall: 0, steady: 0 };
  private last = 0;

  /** Takes the time from a greeting. */
  set(node: number): void {
    this.reading = { node, wall: Date.now(), steady: performance.now() };
  }

  /** A greeting is old when it arrives, so without this a reply could precede what it answers. */
  witness({ sent_at }: Message): void {
    const time = (Date.parse(sent_at) + 1) * 1000;
    if (time <= this.now() + LEAD_US) this.last = Math.max(this.last, time);
  }

  /** Later than every stamp before it, and than the messages read so far. */
  stamp(): Stamp {
    this.last = Math.max(this.now(), this.last + 1);
    return { sent_at: this.last, salt: Math.floor(Math.random() * 2 ** 32) };
  }

  isOld({ sent_at }: Stamp): boolean {
    return sent_at < this.now() - LIFE_US;
  }

  /** Whether the clock explains a refusal of `stamp`. If so, stamps start again from now. */
  disowns(stamp: Stamp): boolean {
    const isAhead = stamp.sent_at > this.now() + LEAD_US;
    if (isAhead) this.last = 0;
    return isAhead || this.isOld(stamp);
  }

  /** The steady clock may stop while the device sleeps, and the wall clock may be put back. */
  private now(): number {
    const { node, wall, steady } = this.reading;
    return node + Math.floor(1000 * Math.max(Date.now() - wall, performance.now() - steady));
  }
}

/** The `sent_at` of the message with this stamp. Such times have one width, so they sort as text. */
export function timeOf({ sent_at }: Stamp): string {
  const micros = String(sent_at % 1000).padStart(3, "0");
  return new Date(Math.floor(sent_at / 1000)).toISOString().replace("Z", `${micros}Z`);
}
