// The publishes to one topic, which keep their order however they are retried.
//
// Each has a number, by which the node knows its retries, and names the one that it follows. So all are
// sent at once, until one fails. Then the oldest is retried alone, and each success lets one more go at a time.
//
// One whose caller saves its stamp asks the node for that, and needs no number. It asks again for each try,
// until it or a later one may be stored.

import { isTemporary, leavesDoubt, LedgerpostError, unconfirmed, unsent } from "./error.ts";
import type { Link } from "./link.ts";
import type { Receipt, Stamp } from "./types.ts";

/** A node knows a publish for 10 minutes, and this leaves one for the way there. */
const LONGEST_RETRY_MS = 9 * 60_000;
const KEY_LIFE_MS = 10 * 60_000;
/** A refusal does not say whether the stamp was at fault, so this many new ones are tried. */
const MAX_NEW_STAMPS = 2;
const TOO_LATE = "it is too late to retry";
const MOVED = "a sibling has taken over from the node that may have it";

export interface PublishOptions {
  /** Publishes with the same key, within 10 minutes, are one message. Retries need none. */
  key?: string;
  /** Hears of each refusal that will be retried. */
  onRetry?: (refusal: LedgerpostError) => void;
  /** Hears the `sent_at` that the message will have, before it is sent. That costs a round trip. */
  onStamp?: (sentAt: string, stamp: Stamp) => void;
  /** Asked just before the first try or verdict, for the stamp of an earlier call that this continues. */
  savedStamp?: () => Stamp | undefined;
  /** Stops the retries. The message may be stored all the same. */
  signal?: AbortSignal;
}

/** Where and when a try was sent. */
interface Try {
  node: string;
  run?: number;
  steady: number;
  wall: number;
}

interface Item extends PublishOptions {
  number: number;
  base64: string;
  /** By `performance.now()`. */
  deadline: number;
  /** The first try that may have stored it. */
  doubt?: Try;
  stamp?: Stamp;
  /** The time of an acknowledged message, if the node has said that its stamp lay before that. */
  topicTime?: number;
  /** Whether the node has refused it, or a new one has been asked for. */
  isStampStale?: boolean;
  refusedStamps: number;
  resolve: (receipt: Receipt) => void;
  reject: (reason: unknown) => void;
}

/** The numbers and keys of one client's publishes, in all topics. */
export class Producer {
  readonly id = Number(crypto.getRandomValues(new BigUint64Array(1))[0]! >> 11n);
  /** Those that may still be sent, lowest first. */
  readonly open = new Set<number>();
  private last = 0;
  /** The last try that may have stored each topic's key, oldest first. No sibling knows of it. */
  private readonly keys = new Map<string, Try>();

  take(): number {
    this.open.add(++this.last);
    return this.last;
  }

  get floor(): number {
    return this.open.values().next().value ?? this.last;
  }

  lastTry(topic: string, key?: string): Try | undefined {
    const last = key === undefined ? undefined : this.keys.get(JSON.stringify([topic, key]));
    return last && age(last) <= KEY_LIFE_MS ? last : undefined;
  }

  noteTry(topic: string, key: string | undefined, sent: Try | undefined): void {
    if (key === undefined || !sent) return;
    const [name, run] = [JSON.stringify([topic, key]), (this.lastTry(topic, key) ?? sent).run];
    this.keys.delete(name);
    this.keys.set(name, { ...sent, run });
    for (const [oldest, last] of this.keys) {
      if (age(last) <= KEY_LIFE_MS) break;
      this.keys.delete(oldest);
    }
  }
}

export class Outbox {
  /** Oldest first, except after a failure. */
  private waiting: Item[] = [];
  /** Oldest first. */
  private readonly inFlight: Item[] = [];
  /** The most that may be in flight. None from a failure until `recover` is done. */
  private window = Infinity;
  /** The last item that may be stored. */
  private passed = 0;
  /** The last time that followed a `topicTime`. Several items may be told the same. */
  private followed = 0;
  private trouble?: LedgerpostError;
  private failures = 0;
  private recovering = false;

  constructor(
    private readonly link: Link,
    private readonly producer: Producer,
    private readonly topic: string,
    private readonly onEmpty: () => void,
  ) {}

  publish(base64: string, deadline: number, options: PublishOptions): Promise<Receipt> {
    const { signal, onRetry } = options;
    const [number, done] = [this.producer.take(), new AbortController()];
    return new Promise<Receipt>((resolve, reject) => {
      signal?.addEventListener("abort", () => reject(signal.reason as Error), done);
      const item = { ...options, number, base64, deadline, refusedStamps: 0, resolve, reject };
      this.waiting.push(item);
      if (this.trouble) onRetry?.(this.trouble);
      this.advance();
    }).finally(() => {
      done.abort();
      this.producer.open.delete(number);
    });
  }

  private advance(): void {
    for (let item; (item = this.waiting[0]) && this.hasRoomFor(item);) {
      this.waiting.shift();
      if (!item.signal?.aborted) void this.send(item);
    }
    if (this.inFlight.length > 0 || this.recovering) return;
    if (this.waiting.length > 0) void this.recover();
    else this.onEmpty();
  }

  private hasRoomFor(item: Item): boolean {
    const [first] = this.inFlight;
    const canShare = !first || hasStamp(item) === hasStamp(first);
    return canShare && this.inFlight.length < this.window;
  }

  private async send(item: Item): Promise<void> {
    const after = this.inFlight.at(-1)?.number;
    this.inFlight.push(item);
    let sent: Try | undefined;
    try {
      if (!item.doubt && hasStamp(item)) await this.stamp(item);
      const receipt = await this.link.attempt<Receipt>(() => {
        item.signal?.throwIfAborted();
        const request = this.request(item, after);
        sent = this.now();
        return request;
      });
      this.producer.noteTry(this.topic, item.key, sent);
      item.resolve(receipt);
      this.passed = Math.max(this.passed, item.number);
      if (this.window > 0)
        [this.window, this.failures, this.trouble] = [this.window + 1, 0, undefined];
    } catch (error) {
      if (isTemporary(error) && leavesDoubt(error)) item.doubt ??= sent;
      if (item.doubt) this.producer.noteTry(this.topic, item.key, sent);
      if (item.doubt) this.passed = Math.max(this.passed, item.number);
      this.onFailure(item, error);
    }
    this.inFlight.splice(this.inFlight.indexOf(item), 1);
    this.advance();
  }

  /** Takes the stamp of an earlier call, or else a new one from the node. */
  private async stamp(item: Item): Promise<void> {
    let saved = earlierStamp(item);
    const isGood = item.stamp?.node === this.link.identity.node && !item.isStampStale;
    if (!saved && isGood && item.number < this.passed) return;
    if (!saved) {
      item.isStampStale = true;
      const request = () => ({ type: "hello", topic: this.topic });
      const { now, node } = await this.link.attempt<{ now: number; node: string }>(request);
      // An earlier one has failed meanwhile, and will get a later time.
      if (this.waiting.some((other) => other.number < item.number && needsStamp(other)))
        throw unsent(this.trouble ?? outOfTurn());
      [saved, item.isStampStale] = [earlierStamp(item), false];
      if (item.topicTime) this.followed = Math.max(this.followed, item.topicTime) + 1;
      const sent_at = Math.max(now, item.topicTime ? this.followed : 0);
      item.stamp = { sent_at, salt: Math.floor(Math.random() * 2 ** 32), node };
    }
    item.signal?.throwIfAborted();
    if (saved)
      [item.stamp, item.doubt] = [
        saved,
        { ...this.now(), ...(saved.node && { node: saved.node }) },
      ];
    item.onStamp?.(timeOf(item.stamp!), item.stamp!);
  }

  private request(item: Item, after?: number) {
    const { node } = this.link.identity;
    const earlier = this.producer.lastTry(this.topic, item.key);
    if (earlier && earlier.node !== node) item.doubt = earlier;
    const { base64, stamp, doubt, number } = item;
    const publish = { type: "publish", topic: this.topic, base64, key: item.key };
    if (doubt && doubt.node !== node) throw new LedgerpostError("invalid", MOVED);
    if (stamp && !doubt && stamp.node !== node) throw unsent(outOfTurn());
    if (stamp) {
      const { sent_at, salt } = stamp;
      return { ...publish, stamp: { sent_at, salt }, first_try: !doubt && !item.topicTime };
    }
    if (doubt && age(doubt) > LONGEST_RETRY_MS) throw new LedgerpostError("invalid", TOO_LATE);
    const { id: producer, floor } = this.producer;
    const first_run = (earlier ?? doubt)?.run;
    return { ...publish, sequence: { producer, number, floor, after, first_run } };
  }

  private now(): Try {
    return {
      node: this.link.identity.node,
      run: this.link.run,
      steady: performance.now(),
      wall: Date.now(),
    };
  }

  private onFailure(item: Item, error: unknown): void {
    const isLasting = error instanceof LedgerpostError && !error.temporary;
    const isInvalid = isLasting && error.code === "invalid";
    if (isLasting && isInDoubt(item))
      return item.reject(
        unconfirmed(
          error,
          isInvalid && item.stamp && error.message !== MOVED ? TOO_LATE : undefined,
        ),
      );
    // The node answers again, so nothing is given up for what went before.
    if (isLasting && this.window > 0) [this.failures, this.trouble] = [0, undefined];
    if (isTemporary(error)) {
      // Those behind the first may fail only because of it.
      if (this.window > 0 || !this.trouble) this.trouble = error;
    } else if (isLasting && error.topicTime !== undefined) {
      item.topicTime = error.topicTime;
    } else if (isInvalid && item.stamp && item.refusedStamps++ < MAX_NEW_STAMPS) {
      item.isStampStale = true;
    } else {
      return item.reject(error);
    }
    this.window = 0;
    this.waiting.push(item);
  }

  /** Runs while nothing is in flight, so the oldest message is known. */
  private async recover(): Promise<void> {
    this.recovering = true;
    this.waiting.sort((a, b) => a.number - b.number);
    try {
      if (this.trouble) this.report(this.trouble);
      if (this.waiting.length > 0) await this.link.rest(this.failures++);
    } catch (error) {
      this.waiting.splice(0).forEach((item) => item.reject(error));
    }
    [this.window, this.recovering] = [1, false];
    this.advance();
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

const outOfTurn = () => new LedgerpostError("unavailable", "an earlier message must go first");

/** The steady clock stops while the device sleeps, and the wall clock can be set back. */
const age = ({ steady, wall }: Try) => Math.max(performance.now() - steady, Date.now() - wall);

/** Unless that is the one which this call has had it save. */
function earlierStamp({ savedStamp, stamp }: Item): Stamp | undefined {
  const saved = savedStamp?.();
  return saved?.salt === stamp?.salt ? undefined : saved;
}

/** Others have numbers. Each kind keeps its order only among its own. */
const hasStamp = ({ onStamp, savedStamp }: Item) => !!(onStamp ?? savedStamp);

const needsStamp = (item: Item) => !item.stamp || !!item.isStampStale || !!item.topicTime;

const isInDoubt = (item: Item) => !!(item.doubt ?? earlierStamp(item));

/** The `sent_at` of the message with this stamp. Such times have one width, so they sort as text. */
export function timeOf({ sent_at }: Stamp): string {
  const micros = String(sent_at % 1000).padStart(3, "0");
  return new Date(Math.floor(sent_at / 1000)).toISOString().replace("Z", `${micros}Z`);
}
