// The channels that this browser has joined, and which one is open in this tab.

import type { Client } from "../client/index.ts";
import { Channel } from "./channel.ts";
import type { Saved } from "./saved.ts";
import { countMissed } from "./unread.ts";

const MAX_TOPIC_BYTES = 255;
const MAX_CHANNELS = 50;

export class Channels {
  all: Channel[] = [];
  current?: Channel;

  constructor(
    private readonly client: Client,
    private readonly saved: Saved,
    private readonly changed: () => void,
  ) {
    // A channel that was left in another tab may still have messages to send.
    const owed = saved.allUnsent.flatMap(({ topic }) => topic ?? []);
    if (owed.length > 0) saved.changeTopics((topics) => [...new Set([...topics, ...owed])]);
    this.load(saved.open);
    saved.watchUnsent((key) => this.all.forEach(({ sender }) => sender.discard(key)));
    saved.watchTopics(() => this.load(this.current?.topic));
    saved.watchShown((topic) => {
      this.all.find((channel) => channel.topic === topic)?.unread.reload();
      changed();
    });
  }

  /** Returns why not, if it cannot be joined. */
  join(name: string): string | undefined {
    const topic = name.trim().replace(/^#\s*/, "");
    const length = new TextEncoder().encode(topic).length;
    if (length === 0 || length > MAX_TOPIC_BYTES) {
      return `A topic's name is 1 to ${MAX_TOPIC_BYTES} bytes.`;
    }
    const { topics } = this.saved;
    if (!topics.includes(topic)) {
      if (topics.length >= MAX_CHANNELS) return `Leave one first; the most is ${MAX_CHANNELS}.`;
      if (!this.saved.changeTopics((topics) => [...topics, topic])) {
        return "The browser's storage for this site is full. Discard a message, or leave a topic.";
      }
    }
    this.load(topic);
    this.open(this.current);
  }

  open(channel?: Channel): void {
    this.current = channel;
    this.saved.open = channel?.topic ?? "";
    this.changed();
  }

  leave(current: Channel): void {
    current.leave();
    this.saved.setReadTo(current.topic);
    this.saved.setShown(current.topic);
    this.saved.setUnseen(current.topic);
    this.all = this.all.filter((channel) => channel !== current);
    this.saved.changeTopics((topics) => topics.filter((topic) => topic !== current.topic));
    this.load();
    this.open(this.current);
  }

  /** Follows the saved list, and shows `wanted` if it is on it. */
  private load(wanted?: string): void {
    const { topics } = this.saved;
    // Leaving in another tab must not discard what this one has yet to send.
    const stays = (channel: Channel) => topics.includes(channel.topic) || channel.unsent.length > 0;
    for (const channel of this.all) if (!stays(channel)) channel.leave();
    this.all = this.all.filter(stays);
    const find = (name?: string) => this.all.find(({ topic }) => topic === name);
    const added = topics
      .filter((topic) => !find(topic))
      .map((topic) => new Channel(this.client, this.saved, topic, this.changed));
    this.all.push(...added);
    void countMissed(this.client, added);
    this.current = find(wanted) ?? this.all[0];
    this.changed();
  }
}
