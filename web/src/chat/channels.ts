// The channels that this browser has joined, and which one is open.

import type { Client } from "../client/index.ts";
import { Channel } from "./channel.ts";

const FIRST_TOPIC = "lobby";
const MAX_TOPIC_BYTES = 255;
const MAX_CHANNELS = 50;

interface Saved {
  topics: string[];
  open: string;
}

export class Channels {
  all: Channel[];
  current: Channel;
  private readonly key: string;

  constructor(
    private readonly client: Client,
    private readonly changed: () => void,
  ) {
    this.key = `ledgerpost.channels.v1 ${client.identity.user}`;
    const saved = JSON.parse(localStorage.getItem(this.key) ?? "null") as Saved | null;
    this.all = (saved?.topics ?? []).map((topic) => new Channel(client, topic, changed));
    this.current = this.findOrAdd(saved?.open ?? FIRST_TOPIC);
  }

  /** Returns why not, if it cannot be joined. */
  join(name: string): string | undefined {
    const topic = name.trim().replace(/^#/, "");
    const length = new TextEncoder().encode(topic).length;
    if (length === 0 || length > MAX_TOPIC_BYTES) {
      return `A channel's name is 1 to ${MAX_TOPIC_BYTES} bytes.`;
    }
    if (this.all.length === MAX_CHANNELS) return `Leave one first; the most is ${MAX_CHANNELS}.`;
    this.open(this.findOrAdd(topic));
  }

  open(channel: Channel): void {
    this.current = channel;
    const saved: Saved = { topics: this.all.map(({ topic }) => topic), open: channel.topic };
    localStorage.setItem(this.key, JSON.stringify(saved));
    this.changed();
  }

  /** Opens the next or the previous channel. */
  step(by: -1 | 1): void {
    const index = (this.all.indexOf(this.current) + by) % this.all.length;
    this.open(this.all.at(index) ?? this.current);
  }

  leaveCurrent(): void {
    this.current.leave();
    this.all = this.all.filter((channel) => channel !== this.current);
    this.open(this.all[0] ?? this.findOrAdd(FIRST_TOPIC));
  }

  private findOrAdd(topic: string): Channel {
    const known = this.all.find((channel) => channel.topic === topic);
    if (known) return known;
    const channel = new Channel(this.client, topic, this.changed);
    this.all.push(channel);
    return channel;
  }
}
