import { isRefusal, isTemporary, LedgerpostError, refused, type Refusal } from "./error.ts";
import { ANSWER_TIMEOUT_MS, toBase64 } from "./http.ts";
import { Link, type OnTrouble } from "./link.ts";
import { Outbox, Producer, type PublishOptions } from "./outbox.ts";
import { subscribe, type SubscribeOptions, type Subscription } from "./subscription.ts";
import type { Endpoint, Hello, Page, PageQuery, Receipt } from "./types.ts";

export const MAX_PAYLOAD = 64 << 10;
const DEFAULT_PATIENCE_MS = 30_000;

export interface ClientOptions {
  /** How long a publish or a read is retried. It may be `Infinity`. */
  patienceMs?: number;
  /** Called with the reason when the node is lost or silent, and with none when it is back. */
  onLink?: OnTrouble;
}

/** One topic's part of an answer to `updates`. It has either a page or an error. */
export interface Update {
  topic: string;
  page?: Page;
  error?: LedgerpostError;
}

/** A user's connection to a node. It reconnects, retries and resumes by itself until closed. */
export class Client {
  /** Of the topics that have a publish under way. */
  private readonly outboxes = new Map<string, Outbox>();
  private readonly producer = new Producer();

  private constructor(
    private readonly link: Link,
    private readonly patienceMs: number,
  ) {}

  /** Fails at once if the node is down or the token is wrong. */
  static async connect(
    endpoint: Endpoint,
    { patienceMs = DEFAULT_PATIENCE_MS, onLink }: ClientOptions = {},
  ): Promise<Client> {
    return new Client(
      await Link.open(endpoint, "ws?notices=true&cursors=true", onLink),
      patienceMs,
    );
  }

  static freshKey(): string {
    return crypto.getRandomValues(new Uint32Array(4)).join("-");
  }

  get identity(): Hello {
    return this.link.identity;
  }

  /**
   * Resolves once three stores hold the message. After `unconfirmed` or an abort, they still may.
   * A topic's messages are stored in the order of the calls, which need not wait for each other.
   */
  async publish(
    topic: string,
    payload: string | Uint8Array,
    { patienceMs = this.patienceMs, ...options }: PublishOptions & { patienceMs?: number } = {},
  ): Promise<Receipt> {
    options.signal?.throwIfAborted();
    const bytes = typeof payload === "string" ? new TextEncoder().encode(payload) : payload;
    // Unlike `instanceof`, this also knows the bytes of another realm.
    if (Object.prototype.toString.call(bytes) !== "[object Uint8Array]") {
      throw new LedgerpostError("invalid", "a payload is a string or a Uint8Array");
    }
    if (bytes.length > MAX_PAYLOAD) {
      throw new LedgerpostError("too_large", "a message holds at most 64 KiB; split it");
    }
    const outbox =
      this.outboxes.get(topic) ??
      new Outbox(this.link, this.producer, topic, () => this.outboxes.delete(topic));
    this.outboxes.set(topic, outbox);
    return outbox.publish(toBase64(bytes), performance.now() + patienceMs, options);
  }

  /** With no cursor, the latest page. */
  history(
    topic: string,
    { patienceMs, ...query }: PageQuery & { patienceMs?: number } = {},
  ): Promise<Page> {
    const request = () => ({ type: "history", topic, ...query });
    let isSlow = false;
    return this.retry(() => {
      const [asked, wasSlow] = [performance.now(), isSlow];
      const page = wasSlow ? this.fetchPage(topic, query) : this.link.attempt<Page>(request);
      return page.finally(() => {
        const hasRunOut = performance.now() - asked > 0.9 * ANSWER_TIMEOUT_MS;
        // No path can name the topics `.` and `..`.
        isSlow = hasRunOut && !wasSlow && !/^\.\.?$/.test(topic);
      });
    }, patienceMs);
  }

  /** A WebSocket shows nothing of a page until all has come, so a slow line looks dead there. */
  private fetchPage(topic: string, query: PageQuery): Promise<Page> {
    const given = Object.entries(query).filter(([, value]) => value != null);
    const search = new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
    const path = `topics/${encodeURIComponent(topic.toWellFormed())}/messages?${search}`;
    return this.link.fetch<Page>(path);
  }

  /**
   * For each of up to 500 topics, the page after its cursor, or with none its latest page. It counts
   * as one request for ten topics. A topic may be refused alone, and is then not retried.
   */
  async updates(topics: { topic: string; after?: string }[], limit?: number): Promise<Update[]> {
    type Answer = { topics: ({ topic: string } & (Page | Refusal))[] };
    const ask = () => this.link.fetch<Answer>("updates", { topics, limit });
    const answer = await this.retry(ask);
    return answer.topics.map(({ topic, ...rest }) =>
      isRefusal(rest) ? { topic, error: refused(rest) } : { topic, page: rest },
    );
  }

  /** Resolves once it is live. The stream outlasts any outage, with no gap. */
  subscribe(topic: string, options: SubscribeOptions = {}): Promise<Subscription> {
    return subscribe(this.link, topic, options);
  }

  close(): void {
    this.link.close();
  }

  private async retry<T>(attempt: () => Promise<T>, patienceMs = this.patienceMs): Promise<T> {
    const deadline = performance.now() + patienceMs;
    for (let failures = 0; ; failures++) {
      try {
        return await attempt();
      } catch (error) {
        if (!isTemporary(error) || performance.now() >= deadline) throw error;
      }
      await this.link.rest(failures);
    }
  }
}
