// One room's messages in order, and ours that are not yet stored.

import { mayPass } from "../chat/history.ts";
import { hasCode, isTemporary } from "../client/error.ts";
import { Client } from "../client/index.ts";
import { pause } from "../client/link.ts";
import type { RoomMessage } from "../client/rooms.ts";
import type { Account } from "./account.ts";

/** Past this many, a room whose reader is at the newest message is loaded anew. */
const MAX_KEPT = 1000;
/** A private room's read lasts for 5 s, and the node repeats it after half of that. */
const TYPING_MS = 1000;

export interface Unsent {
  key: string;
  text: string;
  /** Why it is being retried, or if that is not temporary, why it no longer is. */
  problem?: unknown;
  /** Whether a try may have stored it. */
  wasTried?: boolean;
}

/** The node writes times and ids at a fixed width, so they sort as text. */
const place = ({ sent_at, id }: RoomMessage) => sent_at + id;

export class Timeline {
  messages: RoomMessage[] = [];
  /** Oldest first. */
  unsent: Unsent[];
  /** `null` at the start of history, and unset until a page has come. */
  older?: string | null;
  /** Why the last read failed. The messages are then those that the node happens to have. */
  problem?: unknown;
  /** Whether the reader is at the newest message. */
  isAtEnd = true;
  /** A page that was under way may still have these. */
  private deleted = new Set<string>();
  private isReading = false;
  private isSending = false;
  private typedAt = -Infinity;

  constructor(
    private readonly account: Account,
    readonly room: string,
  ) {
    this.unsent = account.saved.unsentIn(room).map((it) => ({ ...it, wasTried: true }));
    void this.deliver();
  }

  /** Forgets the stored messages, which are loaded again when the room is next drawn. */
  reset(): void {
    [this.messages, this.older, this.problem, this.deleted] = [[], undefined, undefined, new Set()];
  }

  arrive(message: RoomMessage): void {
    this.deleted.delete(message.id);
    const [first] = this.messages;
    // One from before the loaded pages comes with its own page.
    if (!this.older || !first || place(first) < place(message)) this.add(message);
    if (this.messages.length > MAX_KEPT && this.isAtEnd) this.reset();
  }

  remove(id: string): void {
    this.deleted.add(id);
    this.messages = this.messages.filter((message) => message.id !== id);
  }

  /** Loads the latest page or the one before those that are loaded, and tries until it has. */
  async loadOlder(): Promise<void> {
    if (this.isReading || this.older === null || this.problem) return;
    this.isReading = true;
    const [{ call, changed }, { room, older: before, deleted }] = [this.account, this];
    const read = async (partial: boolean) => {
      const page = await call("messages", { room, before: before ?? undefined, partial });
      if (deleted !== this.deleted) return;
      page.messages.forEach((message) => this.add(message));
      if (!partial) this.older = page.older;
    };
    for (let failures = 0; ; failures++) {
      this.problem = await read(false).catch((error: unknown) => error);
      if (hasCode(this.problem, "unavailable")) await read(true).catch(() => undefined);
      changed();
      if (!mayPass(this.problem) || this.account.current?.id !== room) break;
      await pause(failures);
    }
    if (mayPass(this.problem)) this.problem = undefined;
    this.isReading = false;
  }

  /** Lets the node start the read that a private send would wait for. */
  type(): void {
    if (performance.now() - this.typedAt < TYPING_MS) return;
    this.typedAt = performance.now();
    this.account.call("typing", { room: this.room }).catch(() => undefined);
  }

  send(text: string): void {
    this.setUnsent([...this.unsent, { key: Client.freshKey(), text }]);
    void this.deliver();
  }

  discard(unsent: Unsent): void {
    this.setUnsent(this.unsent.filter((other) => other !== unsent));
  }

  private add(message: RoomMessage): void {
    if (this.deleted.has(message.id) || this.messages.some(({ id }) => id === message.id)) return;
    const before = this.messages.findLastIndex((other) => place(other) < place(message));
    this.messages.splice(before + 1, 0, message);
  }

  private setUnsent(unsent: Unsent[]): void {
    this.unsent = unsent;
    this.account.saved.setUnsentIn(this.room, unsent);
    this.account.changed();
  }

  /** Sends one message at a time, so that they keep their order. */
  private async deliver(): Promise<void> {
    if (this.isSending) return;
    this.isSending = true;
    for (let failures = 0; ;) {
      const next = this.unsent.find(({ problem }) => !problem || isTemporary(problem));
      if (!next) break;
      try {
        this.add(
          await this.account.call("send", { room: this.room, text: next.text, key: next.key }),
        );
        this.discard(next);
        failures = 0;
      } catch (error) {
        next.problem = error;
        next.wasTried ||= isTemporary(error);
        this.account.changed();
        await pause(failures++);
      }
    }
    this.isSending = false;
  }
}
