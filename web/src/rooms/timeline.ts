// The stretch of the open room that the page has loaded, in the node's order.

import { mayPass } from "../chat/history.ts";
import { pause } from "../client/link.ts";
import type { RoomQuery, RoomMessage, RoomPage, Updates } from "../client/rooms.ts";
import type { Account } from "./account.ts";

/** Past this many, the oldest go while the reader is at the newest. */
const MAX_KEPT = 500;
/** A read mark moves at most this often. */
const MARK_MS = 1000;

/** Its `revision` rises whenever it is changed in place. */
export type Row = RoomMessage & { revision?: number };

export class Timeline {
  messages: Row[] = [];
  /** Where the stretch goes on. `null` at the room's start, and unset until a whole page has come. */
  older?: number | null;
  /** `null` if it reaches the newest message. */
  newer: number | null = null;
  /** Why the last read failed. */
  problem?: unknown;
  /** Whether the reader is at the newest message. */
  isAtEnd: boolean;
  /** What has come while a page is under way, which may be older than that. */
  private meanwhile?: Updates[];
  private isMarking = false;

  /** `start` says where the first page lies, if it is not the latest. */
  constructor(
    private readonly account: Account,
    readonly room: string,
    readonly start: Pick<RoomQuery, "unread" | "around"> = {},
  ) {
    this.isAtEnd = !start.unread && !start.around;
  }

  take(updates: Updates): void {
    this.meanwhile?.push(updates);
    this.apply(updates);
  }

  /** Adds a message that lies in the loaded stretch. */
  arrive(message: RoomMessage): void {
    const { room, position } = message;
    const isWithin = position >= (this.older ?? 0) && position <= (this.newer ?? Infinity);
    const hasPlace = this.older !== undefined || this.isAtEnd || this.messages.length > 0;
    if (room === this.room && isWithin && hasPlace) this.add(message);
  }

  /** Loads the first page or the next one on that side, and tries until it has. */
  async load(side: "older" | "newer"): Promise<void> {
    if (this.meanwhile || this[side] === null || this.problem) return;
    for (let failures = 0; this.account.timeline === this; failures++) {
      this.problem = await this.read(side).catch((error: unknown) => error);
      this.meanwhile = undefined;
      this.account.changed();
      if (!mayPass(this.problem)) break;
      await pause(failures);
    }
  }

  /** Has all devices count the room as read up to `message`. */
  async markRead(message: string): Promise<void> {
    if (this.isMarking) return;
    this.isMarking = true;
    await this.account.call("mark_read", { room: this.room, message }).catch(() => undefined);
    setTimeout(() => {
      this.isMarking = false;
      this.account.changed();
    }, MARK_MS);
  }

  private async read(side: "older" | "newer"): Promise<void> {
    const { older, newer } = this;
    if (older === undefined) {
      // What the node has comes at once, and it then asks the network for the rest.
      await this.page({ ...this.start, partial: true }).catch(() => undefined);
      this.account.changed();
      await this.page(this.start, (page) => {
        [this.messages, this.older] = [[], page.older];
      });
    } else if (side === "older") {
      const query = { before: older ?? undefined, partial: true };
      await this.page(query, (page) => (this.older = page.older));
    } else {
      await this.page({ after: newer ?? undefined, partial: true });
    }
  }

  private async page(query: Omit<RoomQuery, "room">, first?: (page: RoomPage) => void) {
    const meanwhile = (this.meanwhile = []);
    const page = await this.account.call("messages", { room: this.room, ...query });
    first?.(page);
    if (query.before === undefined) this.newer = page.newer;
    page.messages.forEach((message) => this.add(message));
    meanwhile.forEach((updates) => this.apply(updates));
  }

  private apply({ messages, edited, reactions, deleted }: Updates): void {
    messages.forEach((message) => this.arrive(message));
    for (const message of [...messages, ...edited]) {
      this.change(message.id, message);
      this.requote(message.id, message.name, message.file?.name ?? message.text);
    }
    for (const it of reactions) this.change(it.message.id, { reactions: it.reactions });
    const gone = new Set(deleted.map(({ id }) => id));
    this.messages = this.messages.filter(({ id }) => !gone.has(id));
    gone.forEach((id) => this.requote(id, null, null));
    if (this.isAtEnd && !this.meanwhile && this.messages.length > MAX_KEPT) {
      this.messages = this.messages.slice(-MAX_KEPT);
      if (this.older !== undefined) this.older = this.messages[0]?.position;
    }
  }

  private add(message: RoomMessage): void {
    const before = this.messages.findLastIndex(({ position }) => position <= message.position);
    if (this.messages[before]?.id !== message.id) this.messages.splice(before + 1, 0, message);
  }

  private change(id: string, change: Partial<RoomMessage>): void {
    const row = this.messages.findLast((row) => row.id === id);
    if (row) Object.assign(row, change, { revision: (row.revision ?? 0) + 1 });
  }

  /** Brings the replies to a message up to date. */
  private requote(id: string, name: string | null, text: string | null): void {
    const replies = this.messages.filter(({ reply_to }) => reply_to?.id === id);
    replies.forEach((reply) => this.change(reply.id, { reply_to: { id, name, text } }));
  }
}
