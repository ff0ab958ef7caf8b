// Sends a room's messages, one at a time so that they keep their order.

import { Sender, type Outgoing } from "../chat/sender.ts";
import { leavesDoubt, LedgerpostError, unconfirmed } from "../client/error.ts";
import type { Tried } from "../client/failover.ts";
import { pause } from "../client/link.ts";
import type { RoomMessage } from "../client/rooms.ts";
import type { Account } from "./account.ts";
import { keyOf, type Place } from "./place.ts";

/** A private room's read lasts for 5 s, and the node repeats it after half of that. */
const TYPING_MS = 1000;
/** An acknowledged message waits so long for updates to bring it, after all that stand above it. */
const ECHO_MS = 1000;
/** A browser that crashes loses its last writes, so what it left may have been tried through any sibling. */
const ELSEWHERE = { node: "", failovers: 0 };

export class Outbox extends Sender {
  /** By their ids, those that are acknowledged and that updates have yet to bring. */
  private readonly stored = new Map<string, Outgoing>();
  /** The one that is being tried, and the ids that updates have brought: one like it, and the deleted. */
  private sending?: {
    outgoing: Outgoing;
    echo?: string;
    isEchoFresh?: boolean;
    deleted: Set<string>;
  };
  /** Settles once none of those so far is being tried. */
  last: Promise<unknown> = Promise.resolve();
  private typedAt = -Infinity;

  constructor(
    private readonly account: Account,
    private readonly room: string,
  ) {
    super(account.saved, { room }, account.changed);
    this.takeOver();
  }

  /** Those that the messages there do not show yet. */
  shownIn(place: Place): Outgoing[] {
    // An echo is no receipt, so a try that fails after it shows the message again.
    const echoed = this.sending?.isEchoFresh && this.sending.outgoing;
    const waiting = this.outgoing.filter((it) => it !== echoed);
    const isHere = ({ unsent }: Outgoing) =>
      keyOf({ ...unsent, thread: place.thread && unsent.thread }) === keyOf(place);
    return [...this.stored.values(), ...waiting].filter(isHere);
  }

  /** Lets the node start the read that a private send would wait for. */
  type(): void {
    if (performance.now() - this.typedAt < TYPING_MS) return;
    this.typedAt = performance.now();
    this.account.call("typing", { room: this.room }).catch(() => undefined);
  }

  /** Updates have brought a message of the account's. */
  onEcho({ id, text }: RoomMessage): void {
    if (!this.stored.delete(id) && this.sending?.outgoing.unsent.text === text)
      Object.assign(this.sending, { echo: id, isEchoFresh: true });
  }

  /** A message that is deleted at once may have no echo. */
  onDeleted(id: string): void {
    if (!this.stored.delete(id) && this.outgoing.length > 0) this.sending?.deleted.add(id);
  }

  protected store(outgoing: Outgoing): Promise<void> {
    const files = this.account.uploads.heldUpIn(this.room);
    const done = Promise.all([this.last, files]).then(() => this.insist(outgoing));
    this.last = done.catch(() => undefined);
    return done;
  }

  private async insist(outgoing: Outgoing): Promise<void> {
    const { account, room } = this;
    this.sending = { outgoing, deleted: new Set() };
    for (let failures = 0; ; await pause(failures++)) {
      const [current, name] = [this.current(outgoing), account.me?.name ?? ""];
      if (!current || outgoing.stop.signal.aborted) return;
      const { text, key, reply_to, channel, thread, verdict } = current;
      const triedAs = current.triedAs ?? (outgoing.isLeft ? name : undefined);
      const wasTried = triedAs !== undefined;
      try {
        if (verdict) throw new LedgerpostError(verdict.code, verdict.message);
        this.update(outgoing, { triedAs: name });
        const onTry = (tried: Tried) => this.update(outgoing, { tried });
        const options = {
          tried: current.tried ?? (outgoing.isLeft ? ELSEWHERE : undefined),
          onTry,
          signal: outgoing.stop.signal,
        };
        const fields = { room, text, key, reply_to, channel, thread };
        const message = await account.call("send", fields, options);
        const { echo, deleted } = this.sending;
        const isShown =
          echo === message.id || account.timeline?.messages.some(({ id }) => id === message.id);
        if (!isShown && !deleted.has(message.id)) this.awaitEcho(outgoing, message, wasTried);
        return;
      } catch (error) {
        if (!(error instanceof LedgerpostError)) throw error;
        this.sending.isEchoFresh = false;
        this.update(outgoing, { triedAs: leavesDoubt(error) ? name : triedAs });
        if (error.temporary) this.show(outgoing, error);
        else throw wasTried && error.code !== "unconfirmed" ? unconfirmed(error) : error;
      }
    }
  }

  private awaitEcho(outgoing: Outgoing, message: RoomMessage, wasTried: boolean): void {
    this.stored.set(message.id, Object.assign(outgoing, { problem: undefined }));
    setTimeout(() => {
      // Updates may have brought an earlier try long ago, and its deletion too.
      if (this.stored.delete(message.id) && !wasTried) this.account.timeline?.arrive(message);
      this.changed();
    }, ECHO_MS);
  }
}
