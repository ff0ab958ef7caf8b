// What the calls of rooms must remember, so that a sibling can go on with them.

import type { Request } from "./connection.ts";
import { LedgerpostError, unconfirmed } from "./error.ts";

const KEYS_KEPT = 10_000;
const MOST_FAILOVERS = 16;
const PAGED = ["messages", "search"];

/** The last try at a message that may have stored it. */
export interface Tried {
  node: string;
  /** How often the message has moved on from such a try. */
  failovers: number;
}

export interface CallOptions {
  /** What `onTry` last heard for this key, perhaps in another client. */
  tried?: Tried;
  /** Hears of each try with a `key`, just before it is sent. */
  onTry?: (tried: Tried) => void;
  /** Stops a call that waits for a connection. One that has been sent may take effect all the same. */
  signal?: AbortSignal;
}

interface Answer {
  cursor?: number;
  resume?: number | null;
}

export class Failover {
  /** By room and key, the oldest first. */
  private readonly tries = new Map<string, Tried>();
  private last?: Answer & { node: string };

  /** `pager` is the node that gave the last page. Positions are that node's own. */
  constructor(private pager: string) {}

  /** The request as it must go to `node`. */
  adapt(request: Request, node: string, { tried, onTry, signal }: CallOptions): Request {
    signal?.throwIfAborted();
    const { type, after, before, key, room } = request;
    if (PAGED.includes(type) && (after ?? before) != null && node !== this.pager) {
      const why = "a sibling has taken over, and has other positions; start again, or use `around`";
      throw new LedgerpostError("invalid", why);
    }
    // Given another node's cursor, a node repeats all that it has.
    const { cursor, resume, node: giver } = this.last ?? {};
    if (type === "updates" && resume && after === cursor && node !== giver)
      return { ...request, after: undefined, resume };
    if (typeof key !== "string") return request;

    const name = JSON.stringify([room, key]);
    const last = tried ?? this.tries.get(name);
    const failovers = last ? last.failovers + Number(last.node !== node) : 0;
    if (failovers > MOST_FAILOVERS)
      throw unconfirmed(new LedgerpostError("invalid", "it has failed over too often"));
    this.tries.set(name, { node, failovers });
    if (this.tries.size > KEYS_KEPT) this.tries.delete(this.tries.keys().next().value!);
    onTry?.({ node, failovers });
    // That may have found that another tab has discarded it.
    signal?.throwIfAborted();
    return failovers > 0 ? { ...request, failovers } : request;
  }

  /** Notes what `node` has answered to a request as its caller made it. */
  note({ type, after }: Request, node: string, { cursor, resume }: Answer): void {
    if (PAGED.includes(type)) this.pager = node;
    if (type !== "updates" && (type !== "me" || this.last)) return;
    const earlier = after === this.last?.cursor ? this.last?.resume : undefined;
    this.last = { node, cursor, resume: resume ?? earlier };
  }
}
