// Sends a topic's messages, whose stamps it saves so that another tab can go on with them.

import type { Client, Receipt } from "../client/index.ts";
import type { Saved } from "./saved.ts";
import { Sender, type Outgoing } from "./sender.ts";

/** A node knows a key for 10 minutes, and this leaves one for the way there. */
const KEY_LIFE_MS = 9 * 60_000;
const LEFT = {
  code: "unconfirmed",
  message: "it was left by another tab, which may have sent it",
} as const;

export class Publisher extends Sender {
  constructor(
    private readonly client: Client,
    saved: Saved,
    private readonly topic: string,
    private readonly onStored: (text: string, receipt: Receipt) => void,
    changed: () => void,
  ) {
    super(saved, { topic }, changed);
    this.takeOver();
  }

  protected async store(outgoing: Outgoing): Promise<void> {
    const { key, text, typedAt } = outgoing.unsent;
    // A browser that crashes loses its last writes, so one with no stamp may have been tried.
    const savedStamp = () => {
      const current = this.current(outgoing);
      const isYoung = Math.abs(Date.now() - typedAt) < KEY_LIFE_MS;
      if (outgoing.isLeft && current && !current.stamp && !isYoung) this.giveUp(outgoing, LEFT);
      return current?.stamp;
    };
    const receipt = await this.client.publish(this.topic, text, {
      key,
      patienceMs: Infinity,
      signal: outgoing.stop.signal,
      onRetry: (problem) => this.show(outgoing, problem),
      savedStamp,
      onStamp: (_, stamp) => this.update(outgoing, { stamp }),
    });
    this.onStored(text, receipt);
  }
}
