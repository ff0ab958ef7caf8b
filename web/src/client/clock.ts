// The node's clock as far as it can be known, and the stamps that messages get from it.
//
// A greeting may have waited, so it shows only the earliest that the clock can read. One that we asked
// for also shows the latest. A message is stamped with the latest, and its publish ends once the earliest
// has passed that. So its time lies within the call, and it keeps its order with any other publish.

import type { Message, Stamp } from "./types.ts";

/** A node takes a stamp up to 2 s ahead of its clock. */
const LEAD_US = 1e6;
/** Or as far ahead of a message that it has shown, if that is within 10 s of its clock. */
const FOLLOWED_US = 8e6;
/** The device's two clocks may part by this much before the node is asked for the time. */
const DRIFT_MS = 1000;
/** Two clocks part by at most one in this many. */
const DRIFT = 5000;
/** A wait looks this often for what greetings have shown since. */
const GLANCE_US = 20e3;

/** Microseconds on this device's steady clock. */
export const steadyTime = () => Math.floor(1000 * performance.now());

export class Clock {
  /** Bounds on the node's clock, less the steady time. */
  private earliest = 0;
  private latest = 0;
  private greeted = { wall: 0, steady: 0 };
  private last = 0;
  /** The times of the topics whose messages are further ahead than that may be. */
  private readonly ahead = new Map<string, number>();
  private wasRefused = false;

  /** Takes the time from a greeting. If we `asked` for it, that was at this steady time. */
  set(node: number, asked?: number): void {
    const steady = steadyTime();
    const earliest = node - steady;
    const latest = asked === undefined ? undefined : node - asked;
    const drift = Math.ceil((steady - this.greeted.steady) / DRIFT);
    const [low, high] = [this.earliest - drift, this.latest + drift];
    const wasSet = earliest > high || (latest ?? low) < low || this.wasRefused;
    // An older node greets only unasked, which must not widen the bounds.
    const width = this.latest - this.earliest;
    this.earliest = wasSet ? earliest : Math.max(low, earliest);
    this.latest = Math.min(latest ?? this.earliest + width, wasSet ? Infinity : high);
    if (this.wasRefused && this.last > node + LEAD_US) this.last = 0;
    if (this.wasRefused) this.ahead.clear();
    this.wasRefused = false;
    this.greeted = { wall: Date.now(), steady };
  }

  /**
   * Without this a reply could precede what it answers. A message from a fast clock moves the stamps
   * of its own topic alone.
   */
  observe({ topic, sent_at }: Pick<Message, "topic" | "sent_at">): void {
    const [time, now] = [(Date.parse(sent_at) + 1) * 1000, steadyTime() + this.earliest];
    if (time <= now + LEAD_US) {
      this.last = Math.max(this.last, time);
    } else if (time <= now + FOLLOWED_US) {
      for (const [other, latest] of this.ahead) if (latest < now) this.ahead.delete(other);
      this.ahead.set(topic, Math.max(time, this.ahead.get(topic) ?? 0));
    }
  }

  /** Takes over a stamp that another client gave. If it is too far ahead, the node refuses it. */
  adopt(stamp: Stamp, topic = ""): Stamp {
    if (stamp.sent_at > steadyTime() + this.latest + LEAD_US) {
      this.ahead.set(topic, Math.max(stamp.sent_at, this.ahead.get(topic) ?? 0));
    } else {
      this.last = Math.max(this.last, stamp.sent_at);
    }
    return stamp;
  }

  /**
   * Waits until the node would take a stamp that is surely no earlier than its clock was at the steady
   * time `since`. That takes time only if each greeting was over a second on its way.
   */
  approach(since: number): Promise<void> {
    return this.reach(() => since + this.latest - LEAD_US);
  }

  /** Later than every stamp for `topic` before it, and than its messages read so far. */
  stamp(topic = ""): Stamp {
    const now = steadyTime() + Math.min(this.latest, this.earliest + LEAD_US);
    this.last = Math.max(now, this.last + 1);
    const sent_at = Math.max(this.last, (this.ahead.get(topic) ?? 0) + 1);
    if (sent_at > this.last) this.ahead.set(topic, sent_at);
    return { sent_at, salt: Math.floor(Math.random() * 2 ** 32) };
  }

  /** Waits until the node's clock is sure to have passed `stamp`. */
  pass({ sent_at }: Stamp): Promise<void> {
    return this.reach(() => sent_at + 1);
  }

  /** Notes a refusal that a wrong time could explain. */
  doubt(): void {
    this.wasRefused = true;
  }

  /** A wall clock that has run ahead was set, or the device slept. Only the node can tell which. */
  get needsGreeting(): boolean {
    const { wall, steady } = this.greeted;
    return this.wasRefused || Date.now() - wall > (steadyTime() - steady) / 1000 + DRIFT_MS;
  }

  /** Gives up on a time that is so far ahead that the node's clock must have been set back. */
  private async reach(time: () => number): Promise<void> {
    for (;;) {
      const offset = time() - steadyTime();
      if (offset <= this.earliest || offset > this.latest + 2 * LEAD_US) return;
      const rest = Math.min(offset - this.earliest, GLANCE_US);
      await new Promise((resolve) => setTimeout(resolve, Math.ceil(rest / 1000)));
    }
  }
}

/** The `sent_at` of the message with this stamp. Such times have one width, so they sort as text. */
export function timeOf({ sent_at }: Stamp): string {
  const micros = String(sent_at % 1000).padStart(3, "0");
  return new Date(Math.floor(sent_at / 1000)).toISOString().replace("Z", `${micros}Z`);
}
