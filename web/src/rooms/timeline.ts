// The stretch of the open place that the page has loaded, in the node's order.

import { mayPass } from "../chat/history.ts";
import { hasCode } from "../client/error.ts";
import { pause } from "../client/link.ts";
import type { RoomQuery, RoomMessage, RoomPage, Updates } from "../client/rooms.ts";
import type { Account } from "./account.ts";
import { noteNames } from "./names.ts";
import { holds, type Place } from "./place.ts";

/** Past this many, the oldest go while the reader is at the newest, and otherwise new ones wait. */
const MAX_KEPT = 500;

/** Its `revision` rises whenever it is changed in place. */
export type Row = RoomMessage & { revision?: number };

type ReadName = "first" | "next" | "folds";

export class Timeline {
  messages: Row[] = [];
  /** Where the stretch goes on. `null` at the room's start, and unset until a page has come. */
  older?: number | null;
  /** `null` if it reaches the newest message. */
  newer: number | null = null;
  /** Whether the network has answered for the first page. Until then, pages have what the node has. */
  isWhole = false;
  /** Whether the reader is at the newest message. */
  isAtEnd: boolean;
  /** If not, the message that they are at. */
  readerAt?: string;
  /** What has come while a page is under way, which may be older than that. */
  private readonly meanwhile = new Set<Updates[]>();
  private readonly pages = new Set<Promise<RoomPage>>();
  /** The reads that are under way or have failed, each with its last failure. */
  private readonly reads = new Map<ReadName, unknown>();
  /** Whether the rules have changed since the messages were loaded. */
  private mayBeRefolded = false;

  /** `start` says where the first page lies, if it is not the latest. */
  constructor(
    private readonly account: Account,
    readonly place: Place,
    readonly start: Pick<RoomQuery, "unread" | "around"> = {},
  ) {
    this.isAtEnd = !start.unread && !start.around;
  }

  get problem(): unknown {
    return this.reads.get("first") ?? this.reads.get("next") ?? this.reads.get("folds");
  }

  /** Whether the first page is as good as it gets for now. */
  get isSettled(): boolean {
    const isHeldUp = !!(this.problem ?? this.account.current?.held_up);
    return this.isWhole || (this.older !== undefined && isHeldUp);
  }

  take(updates: Updates): void {
    this.meanwhile.forEach((list) => list.push(updates));
    this.apply(updates);
  }

  /** Adds a message that lies in the loaded stretch. */
  arrive(message: RoomMessage): void {
    const { position } = message;
    const isWithin = position >= (this.older ?? 0) && position <= (this.newer ?? Infinity);
    const hasPlace = this.older !== undefined || this.isAtEnd || this.messages.length > 0;
    if (!holds(this.place, message) || !isWithin || !hasPlace) return;
    const last = this.messages.at(-1)?.position ?? Infinity;
    if (!this.isAtEnd && this.messages.length >= MAX_KEPT && position > last) this.newer = last;
    else this.add(message);
  }

  /** Loads the first page or the next one on that side, and tries until it has. */
  async load(side: "older" | "newer"): Promise<void> {
    if (!this.isWhole) void this.insist("first", () => this.readFirst());
    if (this.isSettled && this[side] !== null) await this.insist("next", () => this.readNext(side));
  }

  /** Asks again which of the messages are folded. The reader keeps their place. */
  refold(): void {
    this.mayBeRefolded = true;
    void this.insist("folds", async () => {
      while (this.mayBeRefolded) {
        this.mayBeRefolded = false;
        await this.readFolds().catch((error: unknown) => {
          this.mayBeRefolded = true;
          throw error;
        });
      }
    });
  }

  private async readFolds(): Promise<void> {
    // A page that is under way may be from before the change.
    await Promise.allSettled(this.pages);
    const [first, last] = [this.messages[0]?.position, this.messages.at(-1)?.position ?? 0];
    for (let after = first === undefined ? null : first - 1; after !== null && after < last;) {
      const page: RoomPage = await this.ask({ after, limit: MAX_KEPT, partial: true });
      const known = new Map(this.messages.map((it) => [it.id, it.folded]));
      for (const { id, folded, mentions_me } of page.messages)
        if (known.get(id) !== folded) this.change(id, { folded, mentions_me });
      after = page.newer;
    }
  }

  private async insist(name: ReadName, read: () => Promise<void>): Promise<void> {
    if (this.reads.has(name)) return;
    this.reads.set(name, undefined);
    for (let failures = 0; this.account.timeline === this; await pause(failures++)) {
      await read().then(
        () => this.reads.delete(name),
        (error: unknown) => this.reads.set(name, error),
      );
      this.account.changed();
      if (!mayPass(this.reads.get(name))) return;
    }
  }

  /** What the node has comes at once, and it then asks the network for the rest. */
  private async readFirst(): Promise<void> {
    const begin = ({ messages, older, newer }: RoomPage) => {
      noteNames(messages);
      [this.messages, this.older, this.newer] = [messages, older, newer];
    };
    if (this.older === undefined) {
      await this.page({ ...this.start, partial: true }, begin).catch(() => undefined);
      this.account.changed();
    }
    await this.page(this.start, (page) => {
      // The reader may have gone on from there.
      const first = this.isSettled && this.messages[0];
      if (!first) begin(page);
      else if (page.older !== null) this.older ??= first.position;
      if (first) page.messages.forEach((message) => this.arrive(message));
      this.isWhole = true;
    });
  }

  private async readNext(side: "older" | "newer"): Promise<void> {
    const from = this[side];
    if (from === null) return;
    await this.page({ [side === "older" ? "before" : "after"]: from, partial: true }, (page) => {
      if (this[side] !== from) return;
      this[side] = page[side];
      page.messages.forEach((message) => this.add(message));
    });
  }

  private async page(query: Omit<RoomQuery, "room">, take: (page: RoomPage) => void) {
    const meanwhile: Updates[] = [];
    this.meanwhile.add(meanwhile);
    const page = this.ask(query);
    this.pages.add(page);
    try {
      take(await page);
      meanwhile.forEach((updates) => this.apply(updates));
    } finally {
      this.meanwhile.delete(meanwhile);
      this.pages.delete(page);
    }
  }

  private async ask(query: Omit<RoomQuery, "room">): Promise<RoomPage> {
    const [{ room, channel, thread }, { call }] = [this.place, this.account];
    const page = await call("messages", { room, ...(thread ? { thread } : { channel }), ...query });
    if (!thread || page.older !== null) return page;
    // A thread's pages lack its root, which may be gone.
    const around = await call("messages", { room, around: thread, limit: 1, partial: true }).catch(
      (error: unknown) => {
        if (!hasCode(error, "not_found")) throw error;
      },
    );
    const root = around?.messages.filter(({ id }) => id === thread) ?? [];
    const messages = [...root, ...page.messages].sort((a, b) => a.position - b.position);
    return { ...page, messages };
  }

  private apply({ messages, edited, reactions, deleted }: Updates): void {
    for (const message of messages) {
      // The row and the quotes of the try that it replaces become its own.
      if (message.replaces) this.rename(message.replaces, message.id);
      this.arrive(message);
    }
    for (const message of [...messages, ...edited]) {
      this.change(message.id, message);
      this.requote(message.id, message.name, message.file?.name ?? message.text);
    }
    for (const it of reactions) this.change(it.message.id, { reactions: it.reactions });
    const gone = new Set(deleted.map(({ id }) => id));
    this.messages = this.messages.filter(({ id }) => !gone.has(id));
    gone.forEach((id) => this.requote(id, null, null));
    if (this.isAtEnd && this.meanwhile.size === 0 && this.messages.length > MAX_KEPT) {
      this.messages = this.messages.slice(-MAX_KEPT);
      if (this.older !== undefined) this.older = this.messages[0]?.position;
    }
  }

  private add(message: RoomMessage): void {
    noteNames([message]);
    const before = this.messages.findLastIndex(({ position }) => position <= message.position);
    if (this.messages[before]?.id !== message.id) this.messages.splice(before + 1, 0, message);
  }

  private change(id: string, change: Partial<RoomMessage>): void {
    const row = this.messages.findLast((row) => row.id === id);
    if (row) Object.assign(row, change, { revision: (row.revision ?? 0) + 1 });
  }

  private rename(old: string, id: string): void {
    for (const quote of this.messages.flatMap((it) => [it.reply_to, it.thread]))
      if (quote?.id === old) quote.id = id;
    if (!this.messages.some((it) => it.id === id)) this.change(old, { id });
  }

  /** Brings the replies to a message up to date. */
  private requote(id: string, name: string | null, text: string | null): void {
    for (const field of ["reply_to", "thread"] as const) {
      const replies = this.messages.filter((it) => it[field]?.id === id);
      replies.forEach((reply) => this.change(reply.id, { [field]: { id, name, text } }));
    }
  }
}
