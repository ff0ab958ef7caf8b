// The messages that a subscription has given lately. A resumed stream may repeat the last seconds
// of its topic, however many messages those were.

import type { Message } from "./types.ts";

/** A generation ends once it spans this much of the topic, but has a size between these. */
const SPAN_MS = 60_000;
const FEWEST = 8192;
const MOST = 500_000;

export class Seen {
  private ids = new Set<string>();
  private earlier = new Set<string>();
  /** The time of the first of `ids`. */
  private began?: number;

  /** Returns whether it is new. */
  add({ id, sent_at }: Pick<Message, "id" | "sent_at">): boolean {
    if (this.earlier.has(id) || this.ids.has(id)) return false;
    const time = Date.parse(sent_at);
    const isLong = time >= (this.began ??= time) + SPAN_MS;
    if (this.ids.add(id).size >= (isLong ? FEWEST : MOST)) {
      [this.earlier, this.ids, this.began] = [this.ids, new Set(), undefined];
    }
    return true;
  }
}
