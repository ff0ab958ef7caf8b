// Our messages to one topic or room, from being typed until three stores hold them or the user gives up.
//
// All tabs share them. A tab takes over the others' before it sends its own, so they keep their order.

import { Client, LedgerpostError } from "../client/index.ts";
import type { Place, Saved, Unsent, Verdict } from "./saved.ts";

export const LEAVE_UNSENT = "Some messages here are not stored yet. Leave all the same?";

export interface Outgoing {
  unsent: Unsent;
  /** Why it is being retried, or if that is not `temporary`, why it no longer is. */
  problem?: LedgerpostError;
  /** Whether the browser's storage has had it. Only another tab can then have removed it. */
  wasSaved: boolean;
  /** Whether it is from another tab, or from before a reload. A crash loses the last writes about it. */
  isLeft: boolean;
  stop: AbortController;
}

export abstract class Sender {
  /** Oldest first. */
  outgoing: Outgoing[] = [];

  constructor(
    private readonly saved: Saved,
    private readonly place: Place,
    protected readonly changed: () => void,
  ) {}

  get hasProblem(): boolean {
    return this.outgoing.some(({ problem }) => problem);
  }

  send(text: string, { reply_to, channel, thread }: Partial<Unsent> = {}): void {
    this.takeOver();
    const [key, number] = [Client.freshKey(), (this.saved.allUnsent.at(-1)?.number ?? 0) + 1];
    const said = { text, reply_to, channel, thread };
    const unsent = { ...this.place, ...said, key, number, typedAt: Date.now() };
    void this.pursue(unsent, this.saved.setUnsent(key, unsent), false);
  }

  /** As a new message. */
  sendAgain({ unsent }: Outgoing): void {
    this.send(unsent.text, unsent);
    this.discard(unsent.key);
  }

  discard(key: string): void {
    const outgoing = this.outgoing.find(({ unsent }) => unsent.key === key);
    if (!outgoing) return;
    outgoing.stop.abort();
    this.saved.setUnsent(key);
    this.outgoing = this.outgoing.filter((other) => other !== outgoing);
    this.changed();
  }

  /** Goes on with what other tabs have left unsent, since they may be closed. */
  takeOver(): void {
    const known = new Set(this.outgoing.map(({ unsent }) => unsent.key));
    const { topic, room } = this.place;
    for (const unsent of this.saved.allUnsent) {
      if (unsent.topic === topic && unsent.room === room && !known.has(unsent.key))
        void this.pursue(unsent, true, true);
    }
  }

  /** Stores messages in the order of the calls. It fails only once the message can be tried no more. */
  protected abstract store(outgoing: Outgoing): Promise<void>;

  protected show(outgoing: Outgoing, problem: LedgerpostError): void {
    outgoing.problem = problem;
    this.changed();
  }

  /** It stays unsent, in any tab, until its writer chooses. */
  protected giveUp(outgoing: Outgoing, { code, message }: Verdict): void {
    outgoing.stop.abort();
    this.update(outgoing, { verdict: { code, message } });
    this.show(outgoing, new LedgerpostError(code, message));
  }

  /** The message as the last tab left it. If that one is done with it, so is this. */
  protected current({ unsent, wasSaved }: Outgoing): Unsent | undefined {
    const current = wasSaved ? this.saved.unsent(unsent.key) : unsent;
    if (!current) this.discard(unsent.key);
    return current;
  }

  protected update(outgoing: Outgoing, change: Partial<Unsent>): void {
    const current = this.current(outgoing);
    if (!current || !this.outgoing.includes(outgoing)) return;
    const unsent = Object.assign(outgoing.unsent, current, change);
    outgoing.wasSaved = this.saved.setUnsent(unsent.key, unsent);
    // An entry that does not tell of its try would become a second message after a reload.
    if (!outgoing.wasSaved) this.saved.setUnsent(unsent.key);
  }

  /** Tries until the message is stored, discarded, or can be tried no more. */
  private async pursue(unsent: Unsent, wasSaved: boolean, isLeft: boolean): Promise<void> {
    const { key, verdict } = unsent;
    const problem = verdict && new LedgerpostError(verdict.code, verdict.message);
    const outgoing: Outgoing = { unsent, problem, wasSaved, isLeft, stop: new AbortController() };
    this.outgoing.push(outgoing);
    if (verdict) return;
    try {
      await this.store(outgoing);
      this.discard(key);
    } catch (error) {
      if (outgoing.stop.signal.aborted) return;
      if (!(error instanceof LedgerpostError)) throw error;
      this.giveUp(outgoing, error);
    }
  }
}
