import { Connection, type Answers } from "./connection.ts";
import { isTemporary, LedgerpostError } from "./error.ts";
import { ANSWER_TIMEOUT_MS } from "./http.ts";
import type { Endpoint, Hello, Message, Page, PageQuery, Receipt } from "./types.ts";

const MAX_PAYLOAD = 64 << 10;
const DEFAULT_PATIENCE_MS = 30_000;
const FIRST_PAUSE_MS = 200;
const LONGEST_PAUSE_MS = 4000;
/** Streams deliver at least once. Each remembers this many ids, to drop the repeats. */
const REMEMBERED_IDS = 8192;

export interface ClientOptions {
  /** How long a publish or a read is retried. Keep it under the 10 minutes that a key lasts. */
  patienceMs?: number;
  /** Called with the reason when the connection is lost, and with none when it is back. */
  onLink?: (trouble?: LedgerpostError) => void;
}

interface Retried {
  /** Hears of each refusal that will be retried. */
  onRetry?: (refusal: LedgerpostError) => void;
}

interface PublishOptions extends Retried {
  /** Publishes with the same key, within 10 minutes, are one message. Default: a fresh one. */
  key?: string;
}

interface SubscribeOptions extends Retried {
  /** A page's `newer` cursor. Default: from now. */
  after?: string;
  /** Ends the stream, which then throws the signal's reason. */
  signal?: AbortSignal;
}

type Request = Parameters<Connection["ask"]>[0];

/** A user's connection to a node. It reconnects, retries and resumes by itself until closed. */
export class Client {
  /** Why the client has stopped for good. */
  private failure?: LedgerpostError;
  /** Settles when the present attempt to connect does. */
  private ready: Promise<unknown> = Promise.resolve();

  private constructor(
    private readonly endpoint: Endpoint,
    private readonly options: ClientOptions,
    private connection: Connection,
    readonly identity: Hello,
  ) {
    void this.stayConnected();
  }

  /** Fails at once if the node is down or the token is wrong. */
  static async connect(endpoint: Endpoint, options: ClientOptions = {}): Promise<Client> {
    const connection = new Connection(endpoint);
    return new Client(endpoint, options, connection, await connection.hello);
  }

  static freshKey(): string {
    return crypto.getRandomValues(new Uint32Array(4)).join("-");
  }

  /** Resolves once three stores hold the message. After a temporary error they still may. */
  async publish(
    topic: string,
    payload: string | Uint8Array,
    { key = Client.freshKey(), onRetry }: PublishOptions = {},
  ): Promise<Receipt> {
    const bytes = typeof payload === "string" ? new TextEncoder().encode(payload) : payload;
    // The node would refuse it too, but past 1 MiB by closing the whole connection.
    if (bytes.length > MAX_PAYLOAD) {
      throw new LedgerpostError("too_large", "a message holds at most 64 KiB; split it");
    }
    const base64 = btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
    return this.call({ type: "publish", topic, base64, key }, onRetry);
  }

  /** With no cursor, the latest page. */
  history(topic: string, query: PageQuery = {}): Promise<Page> {
    return this.call({ type: "history", topic, ...query });
  }

  /** Resolves once it is live. The stream outlasts any outage, with no gap. */
  async subscribe(
    topic: string,
    options: SubscribeOptions = {},
  ): Promise<AsyncGenerator<Message, never>> {
    const stream = this.follow(topic, options);
    await stream.next();
    return stream as AsyncGenerator<Message, never>;
  }

  close(): void {
    this.failure ??= new LedgerpostError("invalid", "the client is closed");
    this.connection.close(this.failure);
  }

  /** Yields nothing once, when it first goes live, and then each message. */
  private async *follow(topic: string, { after, signal, onRetry }: SubscribeOptions) {
    const seen = new Set<string>();
    let answers: Answers | undefined;
    const stop = () => answers?.end();
    signal?.addEventListener("abort", stop);
    let announced = false;
    for (let failures = 0; ; failures++) {
      try {
        await this.ready;
        signal?.throwIfAborted();
        answers = this.ask({ type: "subscribe", topic, after });
        for (;;) {
          const { cursor, message } = await answers.next<{ cursor: string; message?: Message }>();
          signal?.throwIfAborted();
          [after, failures] = [cursor, 0];
          if (message ? isNew(message.id, seen) : !announced) yield message;
          announced = true;
        }
      } catch (error) {
        signal?.throwIfAborted();
        if (!isTemporary(error)) throw error;
        onRetry?.(error);
      } finally {
        stop();
      }
      await pause(failures);
    }
  }

  private async call<T>(request: Request, onRetry?: Retried["onRetry"]): Promise<T> {
    const deadline = Date.now() + (this.options.patienceMs ?? DEFAULT_PATIENCE_MS);
    for (let failures = 0; ; failures++) {
      try {
        return await this.attempt<T>(request);
      } catch (error) {
        if (!isTemporary(error) || Date.now() >= deadline) throw error;
        onRetry?.(error);
      }
      // With no pause of their own, calls that wait for a connection keep their order.
      await (this.connection.failure ? this.ready : pause(failures));
    }
  }

  private async attempt<T>(request: Request): Promise<T> {
    await this.ready;
    const [connection, answers] = [this.connection, this.ask(request)];
    const overdue = setTimeout(() => connection.close(), ANSWER_TIMEOUT_MS);
    try {
      return await answers.next<T>();
    } finally {
      clearTimeout(overdue);
      answers.end();
    }
  }

  private ask(request: Request): Answers {
    if (this.failure) throw this.failure;
    return this.connection.ask(request);
  }

  private async stayConnected(): Promise<void> {
    let trouble = await this.connection.closed;
    for (let failures = 0; trouble.temporary; failures++) {
      const attempt = this.redial(failures);
      this.ready = attempt;
      this.options.onLink?.(trouble);
      const failure = await attempt;
      if (!failure) {
        failures = 0;
        this.options.onLink?.();
      }
      trouble = failure ?? (await this.connection.closed);
    }
    if (this.failure) return;
    this.failure = trouble;
    this.options.onLink?.(trouble);
  }

  /** Resolves with the reason if it fails. */
  private async redial(failures: number): Promise<LedgerpostError | undefined> {
    await pause(failures);
    if (this.failure) return this.failure;
    this.connection = new Connection(this.endpoint);
    return this.connection.hello.then(
      () => undefined,
      (error: unknown) => error as LedgerpostError,
    );
  }
}

/** Longer after more failures, and jittered so that a node's clients do not return together. */
function pause(failures: number): Promise<void> {
  const longest = Math.min(FIRST_PAUSE_MS * 2 ** failures, LONGEST_PAUSE_MS);
  return new Promise((resolve) => setTimeout(resolve, longest * (0.5 + Math.random() / 2)));
}

function isNew(id: string, seen: Set<string>): boolean {
  if (seen.has(id)) return false;
  seen.add(id);
  for (const oldest of seen) {
    if (seen.size <= REMEMBERED_IDS) break;
    seen.delete(oldest);
  }
  return true;
}
