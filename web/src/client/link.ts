// The way to a node or its siblings: one connection after another, until the client is closed.

import { Connection, type Answers, type Request } from "./connection.ts";
import { disconnected, hasCode, LedgerpostError, unsent } from "./error.ts";
import { call } from "./http.ts";
import { Route } from "./route.ts";
import type { Endpoint, Hello } from "./types.ts";

const FIRST_PAUSE_MS = 200;
const LONGEST_PAUSE_MS = 4000;

/** Hears the reason when something is interrupted, and no reason when it is back. */
export type OnTrouble = (trouble?: LedgerpostError) => void;

export class Link {
  /** From the latest greeting. */
  identity!: Hello;
  private connection: Connection;
  /** Settles when the present attempt to connect does. */
  private ready: Promise<unknown> = Promise.resolve();
  /** Why the link has stopped for good. */
  private failure?: LedgerpostError;
  private readonly unwatch: () => void;

  private constructor(
    private readonly route: Route,
    private readonly path: string,
    private readonly onTrouble?: OnTrouble,
  ) {
    this.connection = this.dial();
    this.unwatch = route.watch(() => {
      this.connection.left.abort();
      this.connection.close();
    });
  }

  /** `path` is the WebSocket's, under `/v1/`. */
  static async open(endpoint: Endpoint, path: string, onTrouble?: OnTrouble): Promise<Link> {
    const route = Route.of(endpoint);
    await route.review();
    const link = new Link(route, path, onTrouble);
    await link.connection.hello.catch((error: unknown) => {
      link.close();
      throw error;
    });
    void link.stayConnected();
    return link;
  }

  /** Like `call`, through the present node. */
  fetch<T>(path: string, question?: object): Promise<T> {
    const { endpoint, left } = this.connection;
    return call<T>(endpoint, path, question, {}, left.signal);
  }

  /** That of the present connection, once it has been greeted. */
  get run(): number | undefined {
    return this.connection.run;
  }

  /** Sends requests in the order of the calls. Each is made only if it can be sent. */
  ask(request: () => Request): Promise<Answers> {
    return this.whenReady((connection) => connection.ask(request()));
  }

  /** One try at a request that has one answer. */
  attempt<T>(request: () => Request): Promise<T> {
    return this.whenReady((connection) => connection.call<T>(request()));
  }

  /** Waits until another try is worth while. */
  async rest(failures: number): Promise<void> {
    await (this.connection.failure ? this.ready : pause(failures));
  }

  close(): void {
    this.failure ??= new LedgerpostError("invalid", "the client is closed");
    this.unwatch();
    this.connection.close(this.failure);
  }

  private async whenReady<T>(use: (connection: Connection) => T | Promise<T>): Promise<T> {
    await this.ready;
    const { connection } = this;
    const failure = this.failure ?? connection.failure;
    if (failure) throw unsent(failure);
    return use(connection);
  }

  private async stayConnected(): Promise<void> {
    let trouble = await this.connection.closed;
    for (let failures = 0; trouble.temporary; failures++) {
      const attempt = this.redial(failures);
      this.ready = attempt;
      this.onTrouble?.(trouble);
      const failure = await attempt;
      if (!failure) {
        failures = 0;
        this.onTrouble?.();
      }
      trouble = failure ?? (await this.connection.closed);
    }
    if (this.failure) return;
    this.unwatch();
    this.failure = trouble;
    this.onTrouble?.(trouble);
  }

  /** Resolves with the reason if it fails. */
  private async redial(failures: number): Promise<LedgerpostError | undefined> {
    const { signal } = this.connection.left;
    if (!signal.aborted) await this.route.review();
    await pause(signal.aborted ? 0 : failures);
    if (this.failure) return this.failure;
    this.connection = this.dial();
    const { hello, left } = this.connection;
    return hello.then(
      () => undefined,
      async (error: unknown) => {
        if (hasCode(error, "unauthorized")) await this.route.review();
        return left.signal.aborted ? disconnected() : (error as LedgerpostError);
      },
    );
  }

  private dial(): Connection {
    const { route, path, onTrouble } = this;
    const silence = new LedgerpostError("disconnected", "the node does not answer");
    const onSilence = (isSilent: boolean) => onTrouble?.(isSilent ? silence : undefined);
    const onHello = (hello: Hello) => {
      this.identity = hello;
      route.learn(hello.siblings?.map(({ url }) => url) ?? []);
    };
    return new Connection(route.endpoint, path, onHello, onTrouble && onSilence);
  }
}

/** Longer after more failures, and jittered so that a node's clients do not return together. */
export function pause(failures: number): Promise<void> {
  const longest = Math.min(FIRST_PAUSE_MS * 2 ** failures, LONGEST_PAUSE_MS);
  return new Promise((resolve) => setTimeout(resolve, longest * (0.5 + Math.random() / 2)));
}
