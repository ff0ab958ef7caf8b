// What the page knows of one topic: its messages in order, and ours that are not yet stored.

import {
  Client,
  LedgerpostError,
  type Message,
  type Page,
  type Receipt,
  type Subscription,
} from "../client/index.ts";

const PAGE = 50;
/** Past this many messages, the older ones are let go, to be fetched again by scrolling back. */
const MAX_KEPT = 1000;
/** The same, while the reader is among the older ones. */
const MAX_KEPT_WHILE_READING = 10_000;

export interface Outgoing {
  number: number;
  text: string;
  /** Why it is being retried, or if that is not `temporary`, why it was refused. */
  problem?: LedgerpostError;
  /** Its time, once it has been sent. No other message of ours has the same. */
  sentAt?: string;
  /** Its copy from the network, which may come before the receipt. */
  echo?: Message;
  discarded: AbortController;
}

/** A message, and how many pixels below the top of the window its row ends. */
export interface Place {
  id: string;
  bottom: number;
}

export class Channel {
  /** In the order of history: by time, then id. */
  messages: Message[] = [];
  outgoing: Outgoing[] = [];
  /** For the messages sent from this page. */
  readonly receipts = new WeakMap<Message, Receipt>();
  /** For earlier messages. `null` at the start of history, and unset until a page is read. */
  older?: string | null;
  /** Why the last read failed. */
  problem?: unknown;
  /** Why live messages are held up. */
  trouble?: LedgerpostError;
  /** Why the stream is over for good. */
  ended?: unknown;
  /** The messages after which others expired unread. `null` stands for the start. */
  readonly gaps = new Set<string | null>();
  /** By id. */
  readonly unread = new Set<string>();
  /** Whether more than those came while the page was closed. */
  hasMoreUnread = false;
  /** The stream's cursor when the reader was last up to date here. */
  readTo?: string;
  /** Where the stream began. */
  joinedAt?: string;
  /** Settles once the stream is live, or over. */
  readonly opened: Promise<unknown>;
  /** Where the reader is, if they have scrolled away from the newest message. */
  place?: Place;
  private stream?: Subscription;
  private sent = 0;
  private loading = false;
  private readonly byId = new Map<string, Message>();
  private readonly leaving = new AbortController();

  constructor(
    private readonly client: Client,
    readonly topic: string,
    private readonly changed: () => void,
  ) {
    this.opened = new Promise<void>((resolve) => void this.follow(resolve).then(resolve));
  }

  leave(): void {
    this.leaving.abort();
    this.outgoing.forEach((outgoing) => this.discard(outgoing));
  }

  /** Our messages that the network may lack. */
  get unsent(): Outgoing[] {
    return this.outgoing.filter(({ echo }) => !echo);
  }

  /** History is read once the stream is live, so that nothing falls between the two. */
  get canLoadOlder(): boolean {
    return !!this.stream && this.older !== null && !this.problem;
  }

  markRead(): void {
    this.unread.clear();
    [this.hasMoreUnread, this.readTo] = [false, this.stream?.cursor];
  }

  /** Takes note of what came while the page was closed. */
  noteMissed({ messages, more, expired }: Page): void {
    if (expired) this.gaps.add(null);
    if (this.readTo === undefined) {
      messages.forEach((message) => this.markUnread(message));
      this.hasMoreUnread = more;
    }
    this.changed();
  }

  loadOlder(): Promise<void> {
    return this.read(async () => {
      const page = await this.client.history(this.topic, {
        limit: PAGE,
        before: this.older ?? undefined,
      });
      page.messages.forEach((message) => this.add(message));
      this.older = page.older;
    });
  }

  /** Tries until the message is stored, refused for good or discarded. */
  async send(text: string): Promise<void> {
    const outgoing: Outgoing = { number: this.sent++, text, discarded: new AbortController() };
    this.outgoing.push(outgoing);
    const show = (problem: LedgerpostError) => {
      outgoing.problem = problem;
      this.changed();
    };
    try {
      const receipt = await this.client.publish(this.topic, text, {
        patienceMs: Infinity,
        signal: outgoing.discarded.signal,
        onRetry: show,
        onStamp: (sentAt) => (outgoing.sentAt = sentAt),
      });
      const { user: sender, node: origin } = this.client.identity;
      const { id, sent_at } = receipt;
      const message = { id, sent_at, topic: this.topic, sender, origin, verified: true, text };
      this.receipts.set(this.add(message), receipt);
      this.discard(outgoing);
    } catch (error) {
      if (error instanceof LedgerpostError) show(error);
      else if (!outgoing.discarded.signal.aborted) throw error;
    }
  }

  discard(outgoing: Outgoing): void {
    outgoing.discarded.abort();
    this.outgoing = this.outgoing.filter((other) => other !== outgoing);
    this.changed();
  }

  isMine({ sender, origin, verified }: Message): boolean {
    const { user, node } = this.client.identity;
    return verified && sender === user && origin === node;
  }

  private async follow(onLive: () => void): Promise<void> {
    try {
      const stream = await this.client.subscribe(this.topic, {
        signal: this.leaving.signal,
        onTrouble: (trouble) => {
          this.trouble = trouble;
          this.changed();
        },
        onExpired: () => {
          this.gaps.add(this.messages.at(-1)?.id ?? null);
          this.changed();
        },
      });
      [this.stream, this.joinedAt] = [stream, stream.cursor];
      onLive();
      this.changed();
      for await (const message of stream) {
        if (!this.byId.has(message.id)) this.arrive(message);
      }
    } catch (error) {
      this.ended = error;
      this.changed();
    }
  }

  private markUnread(message: Message): void {
    if (this.isMine(message)) return;
    if (this.unread.size < MAX_KEPT) this.unread.add(message.id);
    else this.hasMoreUnread = true;
  }

  private arrive(message: Message): void {
    this.add(message);
    this.markUnread(message);
    const most = this.place ? MAX_KEPT_WHILE_READING : MAX_KEPT;
    if (this.messages.length > most) void this.read(() => this.trim());
    this.changed();
  }

  /** Only a page comes with a cursor for what is older, so the cut is made at the start of one. */
  private async trim(): Promise<void> {
    const { messages, older } = await this.client.history(this.topic, { limit: 4 * PAGE });
    const [first] = messages.map((message) => this.add(message));
    if (!first) return;
    for (const { id } of this.messages.splice(0, this.messages.indexOf(first)))
      this.byId.delete(id);
    this.older = older;
  }

  /** Runs one read at a time. */
  private async read(work: () => Promise<void>): Promise<void> {
    if (this.loading) return;
    [this.loading, this.problem] = [true, undefined];
    this.changed();
    await work().catch((error: unknown) => (this.problem = error));
    this.loading = false;
    this.changed();
  }

  /** Returns the copy that is kept. */
  private add(message: Message): Message {
    const known = this.byId.get(message.id);
    if (known) return known;
    // The node writes times and ids at a fixed width, so they sort as text.
    const place = ({ sent_at, id }: Message) => sent_at + id;
    const before = this.messages.findLastIndex((other) => place(other) < place(message));
    this.messages.splice(before + 1, 0, message);
    this.byId.set(message.id, message);
    const own = this.outgoing.find(({ sentAt }) => sentAt === message.sent_at);
    if (own && this.isMine(message)) own.echo = message;
    return message;
  }
}
