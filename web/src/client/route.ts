// Which of a node's siblings is used. A client moves only to one that is fitter than its own.

import { exchange } from "./http.ts";
import type { Endpoint } from "./types.ts";

/** While there are siblings, the node is probed this often. */
const PROBE_EVERY_MS = 1500;
/** The others are probed once it has failed, or has had this long. */
const HEAD_START_MS = 1000;
/**
 * What a node's answer says of it, the worst first. `NONE` is silent or names no siblings, as a proxy, a wiped
 * node and a removed one. `REFUSES_TOKEN` knows the siblings' tokens, and ours is none of them.
 */
const [NONE, AILING, REFUSES_TOKEN, FIT] = [0, 1, 2, 3];

/** Clients that were given the same object move together, and share their probes. */
const routes = new WeakMap<Endpoint, Route>();

export class Route {
  private readonly first: string;
  private url: string;
  private others: string[];
  private readonly watchers = new Set<() => void>();
  private timer?: ReturnType<typeof setInterval>;
  private reviewing?: Promise<void>;
  /** Of the present node, at the last review. */
  private fitness = NONE;

  private constructor(private readonly given: Endpoint) {
    this.url = this.first = String(given.url);
    this.others = given.siblings ?? [];
  }

  static of(endpoint: Endpoint): Route {
    if (!routes.has(endpoint)) routes.set(endpoint, new Route(endpoint));
    return routes.get(endpoint)!;
  }

  get endpoint(): Endpoint {
    return { url: this.url, token: this.given.token };
  }

  private get siblings(): string[] {
    return [...new Set([this.url, ...this.others])].filter((it) => it !== this.first).sort();
  }

  /** Whether a refusal of the token may be that of a node which has merely lost its users. */
  get doubtsRefusal(): boolean {
    return this.siblings.length > 0 && this.fitness !== REFUSES_TOKEN;
  }

  /** Takes the siblings that the present node has named. */
  learn(urls: string[]): void {
    const before = this.siblings.join();
    // A token never goes from TLS to plain text.
    const allowed = /^https:/i.test(this.first) ? /^https:\/\// : /^https?:\/\//;
    this.others = urls.filter((it) => allowed.test(it));
    if (this.siblings.join() !== before) this.given.onSiblings?.(this.siblings);
    this.schedule();
  }

  /** Calls `onMove` at each move, until the result is called. */
  watch(onMove: () => void): () => void {
    this.watchers.add(onMove);
    this.schedule();
    return () => {
      this.watchers.delete(onMove);
      this.schedule();
    };
  }

  /** Settles once some node has answered, or none has in time. */
  review(): Promise<void> {
    if (this.siblings.length === 0) return Promise.resolve();
    return (this.reviewing ??= this.race().finally(() => (this.reviewing = undefined)));
  }

  private schedule(): void {
    if (this.watchers.size > 0 && this.siblings.length > 0) {
      this.timer ??= setInterval(() => void this.review(), PROBE_EVERY_MS);
    } else {
      clearInterval(this.timer);
      this.timer = undefined;
    }
  }

  private async race(): Promise<void> {
    const [from, losers] = [this.url, new AbortController()];
    const found = new Map([[from, NONE]]);
    const probe = async (url: string) => {
      const fitness = await this.probe(url, losers.signal);
      if (!losers.signal.aborted) found.set(url, fitness);
      if (fitness === FIT) losers.abort();
    };
    const patience = setTimeout(() => losers.abort(), PROBE_EVERY_MS + 2 * HEAD_START_MS);
    let headStart: ReturnType<typeof setTimeout> | undefined;
    const own = probe(from);
    await Promise.race([own, new Promise((done) => (headStart = setTimeout(done, HEAD_START_MS)))]);
    const others = [this.first, ...this.siblings].filter((it) => it !== from);
    await Promise.all([own, ...others.map(probe)]);
    [patience, headStart].forEach(clearTimeout);
    // Of equals it takes the first, which is its own.
    [this.url, this.fitness] = [...found].reduce((best, it) => (it[1] > best[1] ? it : best));
    if (this.url === from) return;
    this.others = [...this.others, from];
    this.watchers.forEach((onMove) => onMove());
  }

  private async probe(url: string, signal: AbortSignal): Promise<number> {
    const endpoint = { url, token: this.given.token };
    const answer = await exchange(endpoint, "siblings", undefined, {}, signal).catch(
      () => undefined,
    );
    if (answer?.response.ok) return FIT;
    if (!answer?.response.headers.has("ledgerpost-siblings")) return NONE;
    return answer.response.status === 401 ? REFUSES_TOKEN : AILING;
  }
}
