// The node's clock as far as it can be known, and the stamps that messages get from it.

import type { Message, Stamp } from "./types.ts";

/** A node takes a stamp up to 2 s ahead of its clock. */
const LEAD_US = 1e6;
/** The device's two clocks may part by this much before the node is asked for the time. */
const DRIFT_MS = 1000;
/** Two clocks part by at most this much in a millisecond. */
const DRIFT_US = 0.5;

export class Clock {
  /** The greeting that stamps go by. */
  private reading = { node: 0, steady: 0 };
  private latest = { wall: 0, steady: 0 };
  private last = 0;
  private wasRefused = false;

  /**
   * Takes the time from a greeting. One that is behind may have waited to be read, and would put our
   * messages before earlier ones. So it counts only after a refusal, or as far as clocks drift.
   */
  set(node: number): void {
    const steady = performance.now();
    const drift = DRIFT_US * (steady - this.reading.steady);
    if (node + drift >= this.now() || this.wasRefused) this.reading = { node, steady };
    if (this.wasRefused && this.last > node + LEAD_US) this.last = 0;
    this.wasRefused = false;
    this.latest = { wall: Date.now(), steady };
  }

  /** A greeting is old when it arrives, so without this a reply could precede what it answers. */
  witness({ sent_at }: Message): void {
    const time = (Date.parse(sent_at) + 1) * 1000;
    if (time <= this.now() + LEAD_US) this.last = Math.max(this.last, time);
  }

  /** Takes over a stamp that another client gave. If it is too far ahead, the node refuses it. */
  adopt(stamp: Stamp): Stamp {
    this.last = Math.max(this.last, stamp.sent_at);
    return stamp;
  }

  /** Later than every stamp before it, and than the messages read so far. */
  stamp(): Stamp {
    this.last = Math.max(this.now(), this.last + 1);
    return { sent_at: this.last, salt: Math.floor(Math.random() * 2 ** 32) };
  }

  /** Notes a refusal that a wrong time could explain. */
  doubt(): void {
    this.wasRefused = true;
  }

  /** A wall clock that has run ahead was set, or the device slept. Only the node can tell which. */
  get needsGreeting(): boolean {
    const { wall, steady } = this.latest;
    return this.wasRefused || Date.now() - wall > performance.now() - steady + DRIFT_MS;
  }

  private now(): number {
    const { node, steady } = this.reading;
    return node + Math.floor(1000 * (performance.now() - steady));
  }
}

/** The `sent_at` of the message with this stamp. Such times have one width, so they sort as text. */
export function timeOf({ sent_at }: Stamp): string {
  const micros = String(sent_at % 1000).padStart(3, "0");
  return new Date(Math.floor(sent_at / 1000)).toISOString().replace("Z", `${micros}Z`);
}
