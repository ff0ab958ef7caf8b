// A stream of messages that outlives its connection.

import type { Answers } from "./connection.ts";
import { isTemporary, refused, type LedgerpostError, type Refusal } from "./error.ts";
import { pause, type Link, type OnTrouble } from "./link.ts";
import { Seen } from "./seen.ts";
import type { Message } from "./types.ts";

export interface SubscribeOptions {
  /** A subscription's `cursor`, or a page's `newer`. Default: from now. */
  after?: string;
  /** Ends the stream, which then throws the signal's reason. */
  signal?: AbortSignal;
  /** Hears of each refusal that will be retried. */
  onRetry?: (refusal: LedgerpostError) => void;
  /** Hears why messages are held up, and no reason once they flow again. None is lost. */
  onTrouble?: OnTrouble;
  /** Hears that messages after the cursor may have expired before they were read. */
  onExpired?: () => void;
}

export interface Subscription extends AsyncGenerator<Message, never> {
  /** Resumes just after the last message returned, through any node. */
  readonly cursor: string;
}

type Answer =
  | { notice?: undefined; cursor: string; message?: Message }
  | ({ notice: "interrupted" } & Refusal)
  | { notice: "live" | "expired" };

/** Resolves once the stream is live. */
export async function subscribe(
  link: Link,
  topic: string,
  { after, signal, onRetry, onTrouble, onExpired }: SubscribeOptions,
): Promise<Subscription> {
  const seen = new Seen();
  let answers: Answers | undefined;
  let trouble: LedgerpostError | undefined;
  const stop = () => answers?.end();
  const report = (now?: LedgerpostError) => {
    if (now?.message !== trouble?.message) onTrouble?.((trouble = now));
  };

  /** Yields nothing once, when it first goes live, and then each message. */
  async function* follow() {
    let announced = false;
    for (let failures = 0; ; failures++) {
      try {
        answers = await link.ask(() => ({ type: "subscribe", topic, after }));
        for (let isFirst = true; ;) {
          signal?.throwIfAborted();
          const answer = await answers.next<Answer>();
          signal?.throwIfAborted();
          if (answer.notice === "interrupted") report(refused(answer));
          else if (answer.notice === "live") report();
          else if (answer.notice === "expired") onExpired?.();
          if (answer.notice !== undefined) continue;
          const { cursor, message } = answer;
          after = cursor;
          if (message) failures = 0;
          // A later cursor that comes alone may only stand for a blocked message.
          else if (isFirst) report();
          isFirst = false;
          if (message ? seen.add(message) : !announced) yield message;
          announced = true;
        }
      } catch (error) {
        signal?.throwIfAborted();
        if (!isTemporary(error)) throw error;
        onRetry?.(error);
        report(error);
      } finally {
        stop();
      }
      await pause(failures);
    }
  }

  signal?.addEventListener("abort", stop);
  const stream = follow();
  await stream.next();
  return Object.defineProperty(stream, "cursor", { get: () => after }) as Subscription;
}
