// The publishes to one topic, which keep their order however they are retried.
//
// History is in the order of stamps, and a message keeps its stamp. So all are sent at once, until
// one fails. Then the oldest is retried alone, and each success lets one more go at a time.

import { timeOf } from "./clock.ts";
import { isTemporary, LedgerpostError } from "./error.ts";
import { ANSWER_TIMEOUT_MS } from "./http.ts";
import type { Link } from "./link.ts";
import type { Message, Page, Receipt, Stamp } from "./types.ts";

const LONGEST_PAGE = 500;

export interface PublishOptions {
  /** Publishes with the same key, within 10 minutes, are one message. Retries need none. */
  key?: string;
  /** Hears of each refusal that will be retried. */
  onRetry?: (refusal: LedgerpostError) => void;
  /** Hears the `sent_at` that the message will have, by which its live copy can be known. */
  onStamp?: (sentAt: string) => void;
  /** Stops the retries. The message may be stored all the same. */
  signal?: AbortSignal;
}

interface Item extends PublishOptions {
  number: number;
  base64: string;
  deadline: number;
  stamp?: Stamp;
  /** When the last try ended that may have been stored, by `performance.now()`. */
  doubtedAt?: number;
  resolve: (receipt: Receipt) => void;
  reject: (reason: unknown) => void;
}

export class Outbox {
  /** Oldest first, except after a failure. */
  private waiting: Item[] = [];
  private count = 0;
  private inFlight = 0;
  /** The most that may be in flight. None from a failure until `recover` is done. */
  private window = Infinity;
  private trouble?: LedgerpostError;
  private failures = 0;
  private recovering = false;
  private stampsAreVoid = false;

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
      this.waiting.push({ ...options, number: this.count++, base64, deadline, resolve, reject });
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
      const request = () => ({ type: "publish", topic, base64, key, stamp: this.stampOf(item) });
      item.resolve(await link.attempt<Receipt>(request));
      if (this.window > 0)
        [this.window, this.failures, this.trouble] = [this.window + 1, 0, undefined];
    } catch (error) {
      const isInvalid = error instanceof LedgerpostError && error.code === "invalid";
      const isVoid = isInvalid && !!item.stamp && link.clock.disowns(item.stamp);
      if (isTemporary(error)) [this.trouble, item.doubtedAt] = [error, performance.now()];
      if (isTemporary(error) || isVoid) {
        this.stampsAreVoid ||= isVoid;
        this.window = 0;
        this.waiting.push(item);
      } else {
        item.reject(error);
      }
    }
    this.inFlight--;
    this.advance();
  }

  private stampOf(item: Item): Stamp {
    if (!item.stamp) {
      item.stamp = this.link.clock.stamp();
      item.onStamp?.(timeOf(item.stamp));
    }
    return item.stamp;
  }

  /** Runs while nothing is in flight, so the oldest message is known. */
  private async recover(): Promise<void> {
    this.recovering = true;
    this.waiting.sort((a, b) => a.number - b.number);
    try {
      if (this.trouble) this.report(this.trouble);
      if (this.waiting.length > 0) await this.link.rest(this.failures++);
      const oldest = this.waiting[0]?.stamp;
      if (this.stampsAreVoid || (oldest && this.link.clock.isOld(oldest))) await this.dropStamps();
      this.window = 1;
    } catch (error) {
      if (isTemporary(error)) this.trouble = error;
      else this.waiting.splice(0).forEach((item) => item.reject(error));
    }
    this.recovering = false;
    this.advance();
  }

  private report(trouble: LedgerpostError): void {
    const now = Date.now();
    for (const item of this.waiting) if (now >= item.deadline) item.reject(trouble);
    this.waiting = this.waiting.filter((item) => now < item.deadline && !item.signal?.aborted);
    for (const item of [...this.waiting]) item.onRetry?.(trouble);
  }

  /** A new stamp makes a new message, so only one that history lacks may have one. */
  private async dropStamps(): Promise<void> {
    const doubted = new Map<string, Item>();
    let quietAt = 0;
    for (const item of this.waiting) {
      if (!item.stamp || item.doubtedAt === undefined) continue;
      doubted.set(timeOf(item.stamp), item);
      quietAt = Math.max(quietAt, item.doubtedAt + ANSWER_TIMEOUT_MS);
    }
    // The node may still be at work on a try whose connection broke.
    await new Promise((resolve) => setTimeout(resolve, Math.max(0, quietAt - performance.now())));
    const [earliest] = [...doubted.keys()].sort();
    for await (const { id, sent_at } of earliest ? this.ownSince(earliest) : []) {
      const item = doubted.get(sent_at);
      item?.resolve({ id, sent_at, copies: [] });
      if (item) this.waiting = this.waiting.filter((other) => other !== item);
    }
    for (const item of this.waiting) item.stamp = item.doubtedAt = undefined;
    this.stampsAreVoid = false;
  }

  /** This user's messages, back to the time `earliest` at least. */
  private async *ownSince(earliest: string): AsyncGenerator<Message> {
    const { link, topic } = this;
    const { user, node } = link.identity;
    for (let before: string | undefined; ;) {
      const request = () => ({ type: "history", topic, limit: LONGEST_PAGE, before });
      const { messages, older } = await link.attempt<Page>(request);
      yield* messages.filter((it) => it.verified && it.sender === user && it.origin === node);
      if (older === null || (messages[0] && messages[0].sent_at < earliest)) return;
      before = older;
    }
  }
}
