// The messages that a subscription has given lately. A resumed stream may repeat the last seconds
// of its topic, however many messages those were.

import type { Message } from "./types.ts";

/**
 * A generation ends once it spans this much of the topic, but has a size between these. One sender's
 * clock may be wrong, so it must also have lasted as long.
 */
const SPAN_MS = 60_000;
const FEWEST = 8192;
const MOST = 500_000;

export class Seen {
  private ids = new Set<string>();
  private earlier = new Set<string>();
  /** When the first of `ids` was sent, and read. */
  private began?: { sent: number; read: number };

  /** Returns whether it is new. */
  add({ id, sent_at }: Pick<Message, "id" | "sent_at">, read = performance.now()): boolean {
    if (this.earlier.has(id) || this.ids.has(id)) return false;
    const sent = Date.parse(sent_at);
    this.began ??= { sent, read };
    const isLong = Math.min(sent - this.began.sent, read - this.began.read) >= SPAN_MS;
    if (this.ids.add(id).size >= (isLong ? FEWEST : MOST)) {
      [this.earlier, this.ids, this.began] = [this.ids, new Set(), undefined];
    }
    return true;
  }
}
