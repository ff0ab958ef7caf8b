// Our messages to one channel, from being typed until three stores hold them or the user gives up.

import { Client, LedgerpostError, type Receipt } from "../client/index.ts";
import type { Saved, Unsent } from "./saved.ts";

/** A node knows a key for 10 minutes, and this leaves one for the way there. */
const KEY_LIFE_MS = 9 * 60_000;
const LEFT = {
  code: "unconfirmed",
  message: "it was left by another tab, which may have sent it",
} as const;

export interface Outgoing {
  unsent: Unsent;
  /** Why it is being retried, or if that is not `temporary`, why it no longer is. */
  problem?: LedgerpostError;
  /** Whether the browser's storage has had it. Only another tab can then have removed it. */
  wasSaved: boolean;
  stop: AbortController;
}

export class Sender {
  /** Oldest first. */
  outgoing: Outgoing[] = [];

  constructor(
    private readonly client: Client,
    private readonly saved: Saved,
    private readonly topic: string,
    private readonly onStored: (text: string, receipt: Receipt) => void,
    private readonly changed: () => void,
  ) {
    this.takeOver();
  }

  send(text: string): void {
    this.takeOver();
    const number = (this.saved.allUnsent.at(-1)?.number ?? 0) + 1;
    const unsent = { key: Client.freshKey(), topic: this.topic, text, number, typedAt: Date.now() };
    void this.pursue(unsent, this.saved.setUnsent(unsent.key, unsent), false);
  }

  /** As a new message. */
  sendAgain(outgoing: Outgoing): void {
    this.send(outgoing.unsent.text);
    this.discard(outgoing.unsent.key);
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
  private takeOver(): void {
    const known = new Set(this.outgoing.map(({ unsent }) => unsent.key));
    for (const unsent of this.saved.allUnsent) {
      if (unsent.topic === this.topic && !known.has(unsent.key))
        void this.pursue(unsent, true, true);
    }
  }

  /** Tries until the message is stored, discarded, or can be tried no more. */
  private async pursue(unsent: Unsent, wasSaved: boolean, isLeft: boolean): Promise<void> {
    const { key, text, verdict } = unsent;
    const problem = verdict && new LedgerpostError(verdict.code, verdict.message);
    const outgoing: Outgoing = { unsent, problem, wasSaved, stop: new AbortController() };
    this.outgoing.push(outgoing);
    if (verdict) return;
    const show = (problem: LedgerpostError) => {
      outgoing.problem = problem;
      this.changed();
    };
    // A browser that crashes loses its last writes, so one with no stamp may have been tried.
    const savedStamp = () => {
      const current = this.current(outgoing);
      const isYoung = Math.abs(Date.now() - unsent.typedAt) < KEY_LIFE_MS;
      if (isLeft && current && !current.stamp && !isYoung) {
        outgoing.stop.abort();
        this.update(outgoing, { verdict: LEFT });
        show(new LedgerpostError(LEFT.code, LEFT.message));
      }
      return current?.stamp;
    };
    try {
      const receipt = await this.client.publish(this.topic, text, {
        key,
        patienceMs: Infinity,
        signal: outgoing.stop.signal,
        onRetry: show,
        savedStamp,
        onStamp: (_, stamp) => this.update(outgoing, { stamp }),
      });
      this.onStored(text, receipt);
      this.discard(key);
    } catch (error) {
      if (outgoing.stop.signal.aborted) return;
      if (!(error instanceof LedgerpostError)) throw error;
      this.update(outgoing, { verdict: { code: error.code, message: error.message } });
      show(error);
    }
  }

  /** The message as the last tab left it. If that one is done with it, so is this. */
  private current({ unsent, wasSaved }: Outgoing): Unsent | undefined {
    const current = wasSaved ? this.saved.unsent(unsent.key) : unsent;
    if (!current) this.discard(unsent.key);
    return current;
  }

  private update(outgoing: Outgoing, change: Partial<Unsent>): void {
    const current = this.current(outgoing);
    if (!current) return;
    const unsent = Object.assign(outgoing.unsent, { stamp: current.stamp }, change);
    outgoing.wasSaved = this.saved.setUnsent(unsent.key, unsent);
    // An entry without its stamp would become a second message after a reload.
    if (!outgoing.wasSaved) this.saved.setUnsent(unsent.key);
  }
}
