// The topics that this browser has joined, and which one is open in this tab.

import type { Client } from "../client/index.ts";
import { Topic } from "./topic.ts";
import type { Saved } from "./saved.ts";
import { countMissed } from "./unread.ts";

const MAX_TOPIC_BYTES = 255;
const MAX_TOPICS = 50;

export class Topics {
  all: Topic[] = [];
  current?: Topic;

  constructor(
    private readonly client: Client,
    private readonly saved: Saved,
    private readonly changed: () => void,
  ) {
    // A topic that was left in another tab may still have messages to send.
    const owed = saved.allUnsent.flatMap(({ topic }) => topic ?? []);
    if (owed.length > 0) saved.changeTopics((names) => [...new Set([...names, ...owed])]);
    this.load(saved.open);
    saved.watchUnsent((key) => this.all.forEach(({ sender }) => sender.discard(key)));
    saved.watchTopics(() => this.load(this.current?.name));
    saved.watchShown((name) => {
      this.all.find((topic) => topic.name === name)?.unread.reload();
      changed();
    });
  }

  /** Returns why not, if it cannot be joined. */
  join(typed: string): string | undefined {
    const name = typed.trim().replace(/^#\s*/, "");
    const length = new TextEncoder().encode(name).length;
    if (length === 0 || length > MAX_TOPIC_BYTES) {
      return `A topic's name is 1 to ${MAX_TOPIC_BYTES} bytes.`;
    }
    const names = this.saved.topics;
    if (!names.includes(name)) {
      if (names.length >= MAX_TOPICS) return `Leave one first; the most is ${MAX_TOPICS}.`;
      if (!this.saved.changeTopics((names) => [...names, name])) {
        return "The browser's storage for this site is full. Discard a message, or leave a topic.";
      }
    }
    this.load(name);
    this.open(this.current);
  }

  open(topic?: Topic): void {
    this.current = topic;
    this.saved.open = topic?.name ?? "";
    this.changed();
  }

  leave(current: Topic): void {
    current.leave();
    this.saved.setReadTo(current.name);
    this.saved.setShown(current.name);
    this.saved.setUnseen(current.name);
    this.all = this.all.filter((topic) => topic !== current);
    this.saved.changeTopics((names) => names.filter((name) => name !== current.name));
    this.load();
    this.open(this.current);
  }

  /** Follows the saved list, and shows `wanted` if it is on it. */
  private load(wanted?: string): void {
    const names = this.saved.topics;
    // Leaving in another tab must not discard what this one has yet to send.
    const stays = (topic: Topic) => names.includes(topic.name) || topic.unsent.length > 0;
    for (const topic of this.all) if (!stays(topic)) topic.leave();
    this.all = this.all.filter(stays);
    const find = (name?: string) => this.all.find((it) => it.name === name);
    const added = names
      .filter((name) => !find(name))
      .map((name) => new Topic(this.client, this.saved, name, this.changed));
    this.all.push(...added);
    void countMissed(this.client, added);
    this.current = find(wanted) ?? this.all[0];
    this.changed();
  }
}
