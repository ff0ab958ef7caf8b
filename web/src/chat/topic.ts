// What the page knows of one topic: its messages in order, and ours that are not yet stored.

import {
  timeOf,
  type Client,
  type LedgerpostError,
  type Message,
  type Page,
  type Receipt,
  type Subscription,
} from "../client/index.ts";
import { pause } from "../client/link.ts";
import { History, mayPass } from "./history.ts";
import { isOwnNode } from "./rows.ts";
import { Publisher } from "./publisher.ts";
import type { Saved } from "./saved.ts";
import type { Outgoing, Sender } from "./sender.ts";
import { Unread } from "./unread.ts";

/** Past this many messages, the older ones are let go, to be fetched again by scrolling back. */
const MAX_KEPT = 1000;
/** The same, while the reader is among the older ones. */
const MAX_KEPT_WHILE_READING = 10_000;
/** This many are then kept. */
const KEPT_AT_A_CUT = 200;

/** A message, and how many pixels below the top of the window its row ends. */
export interface ScrollAnchor {
  id: string;
  bottom: number;
}

/** By time, then id. The node writes both at a fixed width, so they sort as text. */
const isBefore = (a: Message, b: Message) =>
  a.sent_at < b.sent_at || (a.sent_at === b.sent_at && a.id < b.id);

export class Topic {
  /** Live ones as they came, so that none moves on the screen. The rest in the order of history. */
  messages: Message[] = [];
  readonly sender: Sender;
  readonly history: History;
  /** For the messages sent from this page. */
  readonly receipts = new WeakMap<Message, Receipt>();
  /** Why live messages are held up. */
  trouble?: LedgerpostError;
  /** Why the node has refused the stream. If that may pass, it is asked again. */
  ended?: unknown;
  /** The messages after which others expired unread. `null` stands for the start. */
  readonly gaps = new Set<string | null>();
  readonly unread: Unread;
  /** Settles once the stream is live, or over. */
  readonly opened: Promise<unknown>;
  /** Where the reader is, if they have scrolled away from the newest message. */
  place?: ScrollAnchor;
  private stream?: Subscription;
  private readonly byId = new Map<string, Message>();
  /** Those that were put at the end as they came. */
  private readonly live = new WeakSet<Message>();
  /** Ours that were stored after an outage, until the stream brings them. What it missed goes above them. */
  private readonly ahead = new WeakSet<Message>();
  private readonly leaving = new AbortController();

  constructor(
    private readonly client: Client,
    saved: Saved,
    readonly name: string,
    private readonly changed: () => void,
  ) {
    const onStored = (text: string, receipt: Receipt) => this.addStored(text, receipt);
    this.sender = new Publisher(client, saved, name, onStored, changed);
    this.history = new History(client, this, changed);
    this.unread = new Unread(saved, name);
    this.opened = new Promise<void>((resolve) => void this.follow(resolve).then(resolve));
  }

  leave(): void {
    this.leaving.abort();
    this.unsent.forEach(({ unsent }) => this.sender.discard(unsent.key));
  }

  get signal(): AbortSignal {
    return this.leaving.signal;
  }

  get hasStream(): boolean {
    return !!this.stream;
  }

  /** Our messages that are not acknowledged. */
  get unsent(): Outgoing[] {
    return this.sender.outgoing;
  }

  /** History waits for the stream, unless that is held up. After a failure it retries by itself. */
  get canLoadOlder(): boolean {
    const { hasOlder, problem } = this.history;
    return (this.hasStream || !!this.trouble) && hasOlder && !problem;
  }

  /** The network's copies of our unsent messages. One store is enough for a copy to come back. */
  get echoes(): Map<Outgoing, Message> {
    const echoes = new Map<Outgoing, Message>();
    for (const outgoing of this.unsent) {
      const { stamp } = outgoing.unsent;
      const time = stamp && timeOf(stamp);
      const echo = time && this.messages.findLast((it) => it.sent_at === time && this.isMine(it));
      if (echo) echoes.set(outgoing, echo);
    }
    return echoes;
  }

  /** These are on the screen. One that the whole of history lacks has expired, and never will be. */
  see(ids: string[]): void {
    const isGone = (id: string) => this.history.older === null && !this.byId.has(id);
    this.unread.see(ids, isGone);
  }

  /** All up to the newest message count as read. */
  markRead(): void {
    const { older, edge } = this.history;
    const cursor = older === undefined ? undefined : this.stream?.cursor;
    const inOrder = this.messages.toSorted((a, b) => (isBefore(a, b) ? -1 : 1));
    this.unread.read(inOrder, cursor, older ? edge : undefined);
  }

  /** Takes note of what came while the page was closed. */
  noteMissed(page: Page): void {
    if (page.expired) this.gaps.add(null);
    const others = page.messages.filter((message) => !this.isMine(message));
    this.unread.addMissed(others, page);
    this.changed();
  }

  isMine({ sender, origin, verified }: Message): boolean {
    const { identity } = this.client;
    return verified && sender === identity.user && isOwnNode(origin, identity);
  }

  /** Adds one of history, and returns the copy that is kept. */
  add(message: Message): Message {
    const next = () => this.messages.findIndex((other) => isBefore(message, other));
    return this.byId.get(message.id) ?? this.insert(message, next());
  }

  /** At -1, it goes last. */
  private insert(message: Message, at: number): Message {
    this.messages.splice(at < 0 ? Infinity : at, 0, message);
    this.byId.set(message.id, message);
    return message;
  }

  private addStored(text: string, receipt: Receipt): void {
    const { user: sender, node: origin } = this.client.identity;
    const { id, sent_at } = receipt;
    const message = { id, sent_at, topic: this.name, sender, origin, verified: true, text };
    const kept = this.byId.get(id) ?? message;
    const wasHeldUp = this.trouble ?? this.unsent.some(({ problem }) => problem?.temporary);
    if (kept === message && wasHeldUp) this.ahead.add(kept);
    if (kept === message || this.live.has(kept)) {
      // It has stood at the end so far, with any copy hidden. Receipts may come in any order.
      this.messages = this.messages.filter((other) => other !== kept);
      // Those that another tab stores get no receipt here, and so stay where they came.
      const willMove = [...this.echoes].flatMap(([{ isLeft }, echo]) => (isLeft ? [] : echo));
      const stays = (it: Message) =>
        this.receipts.has(it) || (this.isMine(it) && !willMove.includes(it));
      this.insert(
        kept,
        this.messages.findIndex((it) => isBefore(kept, it) && stays(it)),
      );
    }
    this.receipts.set(kept, receipt);
  }

  private async follow(onLive: () => void): Promise<void> {
    for (let failures = 0; ; failures++) {
      await this.listen(onLive).catch((error: unknown) => (this.ended = error));
      this.trouble = undefined;
      this.changed();
      if (!mayPass(this.ended)) return;
      await pause(failures);
    }
  }

  /** Goes on from where the last stream ended. */
  private async listen(onLive: () => void): Promise<void> {
    const stream = await this.client.subscribe(this.name, {
      after: this.stream?.cursor,
      signal: this.signal,
      onTrouble: (trouble) => {
        this.trouble = trouble;
        this.changed();
      },
      onExpired: () => {
        this.gaps.add(this.messages.at(-1)?.id ?? null);
        this.changed();
      },
    });
    [this.stream, this.ended] = [stream, undefined];
    this.unread.start(stream.cursor);
    onLive();
    this.changed();
    for await (const message of stream) {
      this.arrive(message);
    }
  }

  /** A page may have brought it first. */
  private arrive(message: Message): void {
    const { hasOlder, edge } = this.history;
    // One from before all that is loaded is met by scrolling back.
    const isEarlier = hasOlder && edge && isBefore(message, edge);
    const known = isEarlier ? this.add(message) : this.byId.get(message.id);
    const goesAbove = (other: Message) => this.ahead.has(other) && isBefore(message, other);
    if (known) this.ahead.delete(known);
    else this.live.add(this.insert(message, this.messages.findIndex(goesAbove)));
    if (!this.isMine(message)) this.unread.add(message);
    const most = this.place ? MAX_KEPT_WHILE_READING : MAX_KEPT;
    if (this.messages.length > most && !this.history.problem && !this.history.partial)
      void this.trim();
    this.changed();
  }

  /** Only a page comes with a cursor for what is older, so the cut is made at the start of one. */
  private trim(): Promise<void> {
    return this.history.restart(KEPT_AT_A_CUT, (first) => {
      const start = this.messages.indexOf(this.add(first));
      const goes = (message: Message, at: number) => at < start && isBefore(message, first);
      const cut = this.messages.filter(goes);
      this.messages = this.messages.filter((message, at) => !goes(message, at));
      for (const { id } of cut) this.byId.delete(id);
      // What came before a gap has expired too, and will not be loaded again.
      if (cut.some(({ id }) => this.gaps.has(id))) this.gaps.add(null);
    });
  }
}
