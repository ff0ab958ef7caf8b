// Our messages to one room that are not yet stored.

import type { UnsentInRoom } from "../chat/saved.ts";
import { isTemporary } from "../client/error.ts";
import { Client } from "../client/index.ts";
import { pause } from "../client/link.ts";
import type { RoomMessage } from "../client/rooms.ts";
import type { Account } from "./account.ts";

/** A private room's read lasts for 5 s, and the node repeats it after half of that. */
const TYPING_MS = 1000;
/** An acknowledged message waits so long for updates to bring it, after all that stand above it. */
const ECHO_MS = 1000;

export interface Unsent extends UnsentInRoom {
  /** Why it is being retried, or if that is not temporary, why it no longer is. */
  problem?: unknown;
  /** Whether a try may have stored it. */
  wasTried?: boolean;
  /** Its id, once it is acknowledged. */
  id?: string;
  /** The id of a message like it that updates have brought before that. */
  echo?: string;
}

export class Outbox {
  /** Oldest first. */
  unsent: Unsent[];
  private sending?: Unsent;
  private isSending = false;
  private typedAt = -Infinity;

  constructor(
    private readonly account: Account,
    private readonly room: string,
  ) {
    this.unsent = account.saved.unsentIn(room).map((it) => ({ ...it, wasTried: true }));
    void this.deliver();
  }

  /** Lets the node start the read that a private send would wait for. */
  type(): void {
    if (performance.now() - this.typedAt < TYPING_MS) return;
    this.typedAt = performance.now();
    this.account.call("typing", { room: this.room }).catch(() => undefined);
  }

  send(text: string, reply_to?: string): void {
    this.set([...this.unsent, { key: Client.freshKey(), text, reply_to }]);
    void this.deliver();
  }

  discard(unsent: Unsent): void {
    this.set(this.unsent.filter((other) => other !== unsent));
  }

  /** Updates have brought a message of the account's. */
  onEcho({ id, text }: RoomMessage): void {
    const stored = this.unsent.find((it) => it.id === id);
    if (stored) this.discard(stored);
    else if (this.sending?.text === text) this.sending.echo = id;
  }

  private set(unsent: Unsent[]): void {
    this.unsent = unsent;
    this.account.saved.setUnsentIn(
      this.room,
      unsent.filter(({ id }) => !id),
    );
    this.account.changed();
  }

  /** Sends one message at a time, so that they keep their order. */
  private async deliver(): Promise<void> {
    if (this.isSending) return;
    this.isSending = true;
    for (let failures = 0; ;) {
      const next = this.unsent.find(({ id, problem }) => !id && (!problem || isTemporary(problem)));
      this.sending = next;
      if (!next) break;
      try {
        const { text, key, reply_to } = next;
        this.onStored(
          next,
          await this.account.call("send", { room: this.room, text, key, reply_to }),
        );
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

  private onStored(unsent: Unsent, message: RoomMessage): void {
    // Updates have brought an earlier try, or will.
    if (unsent.echo === message.id || unsent.wasTried) return this.discard(unsent);
    [unsent.id, unsent.echo] = [message.id, undefined];
    this.set(this.unsent);
    setTimeout(() => {
      if (this.unsent.includes(unsent)) this.account.timeline?.arrive(message);
      this.discard(unsent);
    }, ECHO_MS);
  }
}
