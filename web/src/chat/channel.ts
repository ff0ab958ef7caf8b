// What the page knows of one topic: its messages in order, and ours that are not yet stored.

import { Client, LedgerpostError, type Message, type Receipt } from "../client/index.ts";

const PAGE = 50;
/** Past this many messages, the older ones are let go, to be fetched again by scrolling back. */
const MAX_KEPT = 1000;
/** The same, while the reader is among the older ones. */
const MAX_KEPT_WHILE_READING = 10_000;

export interface Outgoing {
  /** The idempotency key, so that no retry makes a second message. */
  key: string;
  text: string;
  state: "sending" | "refused";
  /** Why it is refused, or is being retried. */
  problem?: LedgerpostError;
  /** The id of its live copy, which may come before the receipt and is hidden until then. */
  echo?: string;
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
  /** Why the stream last had to be asked for again. */
  delay?: LedgerpostError;
  /** Why the stream is over for good. */
  ended?: unknown;
  unread = 0;
  draft = "";
  /** Whether the reader has scrolled away from the newest message. */
  scrolledBack = false;
  private loading = false;
  private readonly byId = new Map<string, Message>();
  private readonly leaving = new AbortController();

  constructor(
    private readonly client: Client,
    readonly topic: string,
    private readonly changed: () => void,
  ) {
    void this.follow();
  }

  leave(): void {
    this.leaving.abort();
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

  send(text: string): void {
    const outgoing: Outgoing = { key: Client.freshKey(), text, state: "sending" };
    this.outgoing.push(outgoing);
    void this.publish(outgoing);
  }

  async publish(outgoing: Outgoing): Promise<void> {
    const show = (state: Outgoing["state"], problem?: LedgerpostError) => {
      Object.assign(outgoing, { state, problem });
      this.changed();
    };
    show("sending");
    const { key, text } = outgoing;
    try {
      const onRetry = (refusal: LedgerpostError) => show("sending", refusal);
      const receipt = await this.client.publish(this.topic, text, { key, onRetry });
      const { user: sender, node: origin } = this.client.identity;
      const { id, sent_at } = receipt;
      this.receipts.set(
        this.add({ id, sent_at, topic: this.topic, sender, origin, text }),
        receipt,
      );
      this.discard(outgoing);
    } catch (error) {
      if (!(error instanceof LedgerpostError)) throw error;
      show("refused", error);
    }
  }

  discard(outgoing: Outgoing): void {
    this.outgoing = this.outgoing.filter((other) => other !== outgoing);
    this.changed();
  }

  isMine({ sender, origin }: Message): boolean {
    return sender === this.client.identity.user && origin === this.client.identity.node;
  }

  private async follow(): Promise<void> {
    const onRetry = (refusal: LedgerpostError) => {
      this.delay = refusal;
      this.changed();
    };
    try {
      const { signal } = this.leaving;
      const stream = await this.client.subscribe(this.topic, { signal, onRetry });
      // History is read once the stream is live, so that nothing falls between the two.
      void this.loadOlder();
      for await (const message of stream) {
        if (!this.byId.has(message.id)) this.arrive(message);
      }
    } catch (error) {
      this.ended = error;
      this.changed();
    }
  }

  private arrive(message: Message): void {
    this.add(message);
    if (this.isMine(message)) {
      const outgoing = this.outgoing.find(({ text, echo }) => !echo && text === message.text);
      if (outgoing) outgoing.echo = message.id;
    } else {
      this.unread++;
    }
    const most = this.scrolledBack ? MAX_KEPT_WHILE_READING : MAX_KEPT;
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
    return message;
  }
}
