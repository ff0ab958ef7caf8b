// The publishes to one topic, which keep their order however they are retried.
//
// History is in the order of stamps, and a message keeps its stamp. So all are sent at once, until
// one fails. Then the oldest is retried alone, and each success lets one more go at a time.
//
// A new stamp makes a new message. A try that failed may have left a copy on a store that nobody can
// reach, so no reading of history can show that it did not, and its message never gets another stamp.
//
// Any other message does if the node says that it is behind one which has been acknowledged, perhaps to
// the same sender on another client. The node says so once for each publish at most.
// But one that a later message has passed keeps its stamp, until the node refuses that.

import { timeOf } from "./clock.ts";
import {
  hasCode,
  isTemporary,
  leavesDoubt,
  LedgerpostError,
  unconfirmed,
  unsent,
} from "./error.ts";
import type { Link } from "./link.ts";
import type { Receipt, Stamp } from "./types.ts";

/** A refusal does not say whether the stamp was at fault, so this many new ones are tried. */
const MAX_NEW_STAMPS = 2;

export interface PublishOptions {
  /** Publishes with the same key, within 10 minutes, are one message. Retries need none. */
  key?: string;
  /** Hears of each refusal that will be retried. */
  onRetry?: (refusal: LedgerpostError) => void;
  /** Hears the `sent_at` that the message will have, by which its live copy can be known. */
  onStamp?: (sentAt: string, stamp: Stamp) => void;
  /** Asked just before the first try or verdict, for the stamp of an earlier call that this continues. */
  savedStamp?: () => Stamp | undefined;
  /** Stops the retries. The message may be stored all the same. */
  signal?: AbortSignal;
}

interface Item extends PublishOptions {
  number: number;
  base64: string;
  /** By `performance.now()`. */
  deadline: number;
  stamp?: Stamp;
  mayBeStored?: boolean;
  /** Whether its stamp has been found to lie before the topic's time. */
  isBehind?: boolean;
  /** The last stamp that was given up to keep the order. */
  dropped?: Stamp;
  refusedStamps: number;
  resolve: (receipt: Receipt) => void;
  reject: (reason: unknown) => void;
}

export class Outbox {
  /** Oldest first, except after a failure. */
  private waiting: Item[] = [];
  private count = 0;
  /** The last item that may be stored, and the last that has been told the topic's time. */
  private passed = -1;
  private told = -1;
  private inFlight = 0;
  /** The most that may be in flight. None from a failure until `recover` is done. */
  private window = Infinity;
  private trouble?: LedgerpostError;
  private failures = 0;
  private recovering = false;

  constructor(
    private readonly link: Link,
    private readonly topic: string,
    private readonly onEmpty: () => void,
  ) {}

  publish(base64: string, deadline: number, options: PublishOptions): Promise<Receipt> {
    const { signal, onRetry } = options;
    const done = new AbortController();
    return new Promise<Receipt>((resolve, reject) => {
      signal?.addEventListener("abort", () => reject(signal.reason as Error), done);
      const number = this.count++;
      this.waiting.push({
        ...options,
        number,
        base64,
        deadline,
        refusedStamps: 0,
        resolve,
        reject,
      });
      if (this.trouble) onRetry?.(this.trouble);
      this.advance();
    }).finally(() => done.abort());
  }

  private advance(): void {
    while (this.inFlight < this.window) {
      const item = this.waiting.shift();
      if (!item) break;
      if (!item.signal?.aborted) void this.send(item);
    }
    if (this.inFlight > 0 || this.recovering) return;
    if (this.waiting.length > 0) void this.recover();
    else this.onEmpty();
  }

  private async send(item: Item): Promise<void> {
    const { link, topic } = this;
    const { base64, key } = item;
    this.inFlight++;
    try {
      const receipt = await link.attemptStamped<Receipt>(() => {
        if (this.trouble && this.wouldOvertake(item)) throw unsent(this.trouble);
        const stamp = this.stampOf(item);
        const first_try = item.number > Math.max(this.passed, this.told);
        return { type: "publish", topic, base64, key, stamp, first_try };
      });
      this.fixStamp(item);
      void link.clock.pass(this.stampOf(item)).then(() => item.resolve(receipt));
      if (this.window > 0)
        [this.window, this.failures, this.trouble] = [this.window + 1, 0, undefined];
    } catch (error) {
      this.onFailure(item, error);
    }
    this.inFlight--;
    this.advance();
  }

  private onFailure(item: Item, error: unknown): void {
    const isLasting = error instanceof LedgerpostError && !error.temporary;
    if (isLasting && isInDoubt(item)) {
      const why = error.code === "invalid" ? "it is too late to retry" : undefined;
      return item.reject(unconfirmed(error, why));
    }
    // The node answers again, so nothing is given up for what went before.
    if (isLasting && this.window > 0) [this.failures, this.trouble] = [0, undefined];
    if (isTemporary(error)) {
      this.trouble = error;
      if (item.stamp && leavesDoubt(error)) this.fixStamp(item);
    } else if (isLasting && error.topicTime !== undefined) {
      this.link.clock.adopt({ sent_at: error.topicTime, salt: 0 }, this.topic);
      [this.told, item.isBehind] = [Math.max(this.told, item.number), true];
    } else if (hasCode(error, "invalid") && item.refusedStamps++ < MAX_NEW_STAMPS) {
      this.link.clock.doubt();
      item.stamp = undefined;
    } else {
      return item.reject(error);
    }
    this.window = 0;
    this.waiting.push(item);
  }

  /** Notes that a try may have stored it. */
  private fixStamp(item: Item): void {
    [item.mayBeStored, this.passed] = [true, Math.max(this.passed, item.number)];
  }

  /** Whether it would be stamped before an earlier one, which found no connection. */
  private wouldOvertake({ stamp, number }: Item): boolean {
    return !stamp && this.waiting.some((other) => !other.stamp && other.number < number);
  }

  private stampOf(item: Item): Stamp {
    if (!item.stamp) {
      const saved = earlierStamp(item);
      item.signal?.throwIfAborted();
      const { clock } = this.link;
      item.stamp = saved ? clock.adopt(saved, this.topic) : clock.stamp(this.topic);
      if (saved) this.fixStamp(item);
      item.onStamp?.(timeOf(item.stamp), item.stamp);
    }
    return item.stamp;
  }

  /** Runs while nothing is in flight, so the oldest message is known. */
  private async recover(): Promise<void> {
    this.recovering = true;
    this.waiting.sort((a, b) => a.number - b.number);
    this.dropOvertakenStamps();
    try {
      if (this.trouble) this.report(this.trouble);
      if (this.waiting.length > 0) await this.link.rest(this.failures++);
    } catch (error) {
      this.waiting.splice(0).forEach((item) => item.reject(error));
    }
    [this.window, this.recovering] = [1, false];
    this.advance();
  }

  /** A message that needs a stamp will get a later one than those behind it have. */
  private dropOvertakenStamps(): void {
    let isOvertaken = false;
    for (const item of this.waiting) {
      if (!item.stamp || (item.isBehind && item.number > this.passed)) isOvertaken = true;
      item.isBehind = false;
      if (isOvertaken && item.stamp && !item.mayBeStored)
        [item.dropped, item.stamp] = [item.stamp, undefined];
    }
  }

  private report(trouble: LedgerpostError): void {
    const now = performance.now();
    for (const item of this.waiting) {
      if (now >= item.deadline)
        item.reject(isInDoubt(item) ? unconfirmed(trouble) : unsent(trouble));
    }
    this.waiting = this.waiting.filter((item) => now < item.deadline && !item.signal?.aborted);
    for (const item of [...this.waiting]) item.onRetry?.(trouble);
  }
}

function earlierStamp({ refusedStamps, savedStamp, dropped }: Item): Stamp | undefined {
  const saved = refusedStamps === 0 ? savedStamp?.() : undefined;
  return saved?.sent_at === dropped?.sent_at && saved?.salt === dropped?.salt ? undefined : saved;
}

const isInDoubt = (item: Item) => item.mayBeStored || (!item.stamp && !!earlierStamp(item));
