// One WebSocket, and the requests that share it.

import {
  disconnected,
  hasCode,
  isTemporary,
  LedgerpostError,
  refused,
  type Refusal,
} from "./error.ts";
import { ANSWER_TIMEOUT_MS, call, checkToken, locate, stringify } from "./http.ts";
import type { Endpoint, Hello } from "./types.ts";

const PROTOCOL = "ledgerpost.v1.json";
/** The tag of frames that concern the whole connection. */
const CONNECTION = 0;
/** The node repeats its hello every 15 s, so a longer silence is a dead link. */
const SILENCE_MS = 35_000;
/** With `onSilence`, a node that has been quiet for this long is asked for a greeting. */
const QUIET_MS = 2000;
/** With none in this time it counts as silent, though the connection is kept. */
const OVERDUE_MS = 3000;
/** A reader that falls this far behind loses its subscription, and resumes from its cursor. */
const MAX_UNREAD = 1024;
/** The node ends the whole connection at a larger one. */
const MAX_FRAME = 1 << 20;

let Socket: typeof WebSocket | undefined;

/** Takes the place of the global class. */
export function useWebSocket(implementation: typeof WebSocket): void {
  Socket = implementation;
}

export interface Request {
  type: string;
  [field: string]: unknown;
}

type Frame = { tag: number } & (
  | ({ type: "hello"; run?: number } & Hello)
  | ({ type: "error" } & Refusal)
  | { type: "event" | "page" | "published" | "subscribed" | "notice" }
);

/** The answers to one request. Those that came before a failure are read before it. */
export class Answers {
  private readonly unread: object[] = [];
  private failure?: LedgerpostError;
  private wake?: () => void;

  constructor(private readonly release: () => void) {}

  async next<T>(): Promise<T> {
    while (this.unread.length === 0) {
      if (this.failure) throw this.failure;
      await new Promise<void>((resolve) => (this.wake = resolve));
    }
    return this.unread.shift() as T;
  }

  push(answer: object): void {
    this.unread.push(answer);
    if (this.unread.length >= MAX_UNREAD) this.end();
    this.wake?.();
  }

  end(failure = disconnected()): void {
    if (this.failure) return;
    this.failure = failure;
    this.release();
    this.wake?.();
  }
}

export class Connection {
  /** Resolves once the node has greeted us. */
  readonly hello: Promise<Hello>;
  /** Resolves with the reason once the connection is over. */
  readonly closed: Promise<LedgerpostError>;
  /** That reason, once there is one. */
  failure?: LedgerpostError;
  /** Names this run of the node, once that has greeted. */
  run?: number;
  private readonly socket: WebSocket;
  private readonly requests = new Map<number, Answers>();
  /** Aborts once the node is no longer wanted. */
  readonly left = new AbortController();
  private lastTag = CONNECTION;
  private watchdog?: ReturnType<typeof setTimeout>;
  private probe?: ReturnType<typeof setTimeout>;
  private isSilent = false;
  private hasSiblings = false;
  private greeting?: Promise<void>;
  private onClosed!: (reason: LedgerpostError) => void;

  /** `path` is the WebSocket's, under `/v1/`. `onHello` also hears the greetings that the node repeats. */
  constructor(
    readonly endpoint: Endpoint,
    path: string,
    private readonly onHello: (hello: Hello) => void,
    private readonly onSilence?: (isSilent: boolean) => void,
  ) {
    checkToken(endpoint.token);
    const url = locate(endpoint, path).href.replace(/^http/, "ws");
    this.socket = new (Socket ?? WebSocket)(url, [PROTOCOL, `bearer.${endpoint.token}`]);
    this.socket.onclose = this.socket.onerror = () => this.close();
    this.closed = new Promise((resolve) => (this.onClosed = resolve));
    this.expectFrame(ANSWER_TIMEOUT_MS);
    const greeted = new Promise<Hello>((resolve, reject) => {
      this.socket.onmessage = ({ data }) => this.read(JSON.parse(data as string) as Frame, resolve);
      void this.closed.then(reject);
    });
    this.hello = greeted.catch(async () =>
      Promise.reject(await diagnose(endpoint, this.left.signal)),
    );
  }

  /** Sends a request on a connection that has not failed. The caller must end its answers. */
  ask(request: Request): Answers {
    const tag = ++this.lastTag;
    const answers = new Answers(() => {
      this.requests.delete(tag);
      if (request.type === "subscribe" && !this.failure) this.send({ type: "unsubscribe", tag });
    });
    this.send({ ...request, tag });
    this.requests.set(tag, answers);
    return answers;
  }

  /** Sends a request that has one answer. A node that does not give it loses the connection. */
  async call<T>(request: Request): Promise<T> {
    const answers = this.ask(request);
    const overdue = setTimeout(() => this.close(), ANSWER_TIMEOUT_MS);
    try {
      return await answers.next<T>();
    } catch (error) {
      // The connection's end says nothing of a write, unless the node has answered those first.
      const isCutShort = error === this.failure && !hasCode(error, "unauthorized");
      throw isCutShort && !isTemporary(error) ? disconnected() : error;
    } finally {
      clearTimeout(overdue);
      answers.end();
    }
  }

  /** Asks for a sign of life. */
  private greet(): Promise<void> {
    if (this.failure) return Promise.resolve();
    const done = () => (this.greeting = undefined);
    return (this.greeting ??= this.call({ type: "hello" }).then(done, done));
  }

  close(reason = disconnected()): void {
    if (this.failure) return;
    this.failure = reason;
    clearTimeout(this.watchdog);
    clearTimeout(this.probe);
    globalThis.removeEventListener?.("offline", this.onOffline);
    this.socket.onmessage = null;
    this.socket.close();
    for (const answers of this.requests.values()) answers.end(reason);
    this.onClosed(reason);
  }

  private send(frame: object): void {
    const text = stringify(frame);
    // A unit of UTF-16 takes at most three bytes.
    if (3 * text.length > MAX_FRAME && new TextEncoder().encode(text).length > MAX_FRAME) {
      throw new LedgerpostError("too_large", "a call holds at most 1 MiB");
    }
    this.socket.send(text);
  }

  private read({ tag, ...frame }: Frame, greet: (hello: Hello) => void): void {
    this.expectFrame(SILENCE_MS);
    if (this.onSilence) this.watch();
    const { type, ...fields } = frame;
    if (frame.type === "hello") {
      this.run = frame.run;
      const { node, user, siblings } = frame;
      const hello = { node, user, ...(siblings && { siblings }) };
      this.hasSiblings = !!siblings;
      this.onHello(hello);
      greet(hello);
    }
    if (type !== "error") this.requests.get(tag)?.push(fields);
    else if (tag === CONNECTION) this.end(refused(fields as Refusal));
    else this.requests.get(tag)?.end(refused(fields as Refusal));
  }

  /** A sibling may still take a token that this node does not. The next connection tells. */
  private end(reason: LedgerpostError): void {
    this.close(this.hasSiblings && reason.code === "unauthorized" ? disconnected() : reason);
  }

  /** Starts again with each frame. */
  private watch(): void {
    globalThis.addEventListener?.("offline", this.onOffline);
    this.setSilent(false);
    clearTimeout(this.probe);
    this.probe = setTimeout(() => {
      this.probe = setTimeout(() => this.setSilent(true), OVERDUE_MS);
      void this.greet();
    }, QUIET_MS);
  }

  /** A node on the device itself can still be reached, so this is only a suspicion. */
  private readonly onOffline = () => {
    this.setSilent(true);
    void this.greet();
  };

  private setSilent(isSilent: boolean): void {
    if (isSilent !== this.isSilent) this.onSilence?.((this.isSilent = isSilent));
  }

  private expectFrame(withinMs: number): void {
    clearTimeout(this.watchdog);
    this.watchdog = setTimeout(() => this.close(), withinMs);
  }
}

/** A browser hides why a WebSocket was refused, so this asks the same path over plain HTTP. */
async function diagnose(endpoint: Endpoint, signal: AbortSignal): Promise<LedgerpostError> {
  const error = await call(endpoint, "ws", undefined, {}, signal).catch((error: unknown) => error);
  // `invalid` only objects that this request is no WebSocket.
  return error instanceof LedgerpostError && error.code !== "invalid" ? error : disconnected();
}
