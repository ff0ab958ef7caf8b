// Which messages of a topic are unread: those after its saved cursor that were never shown.
//
// A cursor can give a message again, so the latest ones that were shown are saved beside it. Both
// are written as the reader reads, so no tab has a place of its own to lose, or to put back late.
// The first unread ones are saved too, since a node that is cut off cannot count them again.

import type { Client, Message, Page } from "../client/index.ts";
import { pause } from "../client/link.ts";
import type { Topic } from "./topic.ts";
import { mayPass } from "./history.ts";
import type { Saved, Shown } from "./saved.ts";

const MAX_COUNTED = 1000;
/** Of those that came while the page was closed. */
const MAX_MISSED = 50;
const MAX_SHOWN = 200;
/** Streams that take longer than this to open are counted by a later call. */
const OPENING_MS = 3000;

type Stamped = Pick<Message, "id" | "sent_at">;
const short = (id: string) => id.slice(-12);

export class Unread {
  /** Whether there are more than `size`. */
  hasMore = false;
  /** The cursor after which messages from before the stream are still to be counted. */
  uncounted?: string;
  private readonly messages = new Map<string, Stamped>();
  private shown: Shown;
  /** Tells whether the reader has seen anything since the last save. */
  private lastRead = "";

  constructor(
    private readonly saved: Saved,
    private readonly topic: string,
  ) {
    this.uncounted = saved.readTo(topic);
    this.shown = saved.shown(topic);
    const { messages, from } = saved.unseen(topic);
    for (const message of messages) this.messages.set(message.id, message);
    this.dropRead(from);
  }

  get size(): number {
    return this.messages.size;
  }

  /** Whether there are surely none. */
  get isEmpty(): boolean {
    return this.size === 0 && !this.uncounted;
  }

  /** The id of the one that stands first. */
  get first(): string | undefined {
    return [...this.messages.values()].sort((a, b) => (a.sent_at < b.sent_at ? -1 : 1))[0]?.id;
  }

  /** A topic that was never read is counted from where its first stream began. */
  start(cursor: string): void {
    if (!this.saved.readTo(this.topic)) this.saved.setReadTo(this.topic, cursor);
  }

  add({ id, sent_at }: Stamped): void {
    if (this.shown.ids.includes(short(id))) return;
    if (this.size < MAX_COUNTED) this.messages.set(id, { id, sent_at });
    else this.hasMore = true;
    if (this.size <= MAX_MISSED) this.save();
  }

  /** Counts others' messages in the page after `uncounted`. */
  addMissed(others: Message[], { more, newer }: Page): void {
    if (!this.uncounted) return;
    others.filter((message) => !this.wasRead(message)).forEach((message) => this.add(message));
    const isFull = this.size >= MAX_MISSED;
    this.hasMore ||= more && isFull;
    this.uncounted = more && !isFull ? newer : undefined;
  }

  /** Those with these `ids` have been on the screen. */
  see(ids: string[], isGone: (id: string) => boolean): void {
    const isNew = (id: string) =>
      this.messages.has(id) || (this.uncounted && !this.shown.ids.includes(short(id)));
    const [seen, gone] = [ids.filter(isNew), [...this.messages.keys()].filter(isGone)];
    gone.forEach((id) => this.messages.delete(id));
    if (seen.length + gone.length > 0) this.addShown(seen, "");
  }

  /**
   * The reader is at the end of `messages`. With a `cursor`, those lack nothing from `first` on, so
   * all up to it count as read. Without one, only they do.
   */
  read(messages: Message[], cursor?: string, first?: Message): void {
    const reading = `${cursor} ${messages.length}`;
    if (reading === this.lastRead) return;
    this.lastRead = reading;
    const latest = messages.slice(-MAX_SHOWN);
    const from = (cursor && (messages.length > MAX_SHOWN ? latest[0] : first)?.sent_at) ?? "";
    if (cursor) {
      this.saved.setReadTo(this.topic, cursor);
      this.messages.clear();
      this.uncounted = undefined;
    }
    this.addShown(
      latest.map(({ id }) => id),
      from,
    );
  }

  /** Takes note of what another tab has read. */
  reload(): void {
    const { from } = this.shown;
    this.shown = this.saved.shown(this.topic);
    this.dropRead(from);
  }

  private addShown(seen: string[], from: string): void {
    const [earlier, now] = [this.saved.shown(this.topic), new Set(seen.map(short))];
    const ids = [...earlier.ids.filter((id) => !now.has(id)), ...now].slice(-MAX_SHOWN);
    const before = this.shown.from;
    this.shown = { ids, from: from > earlier.from ? from : earlier.from };
    this.saved.setShown(this.topic, this.shown);
    this.dropRead(before);
  }

  /** A message that came late may be older than the `from` that it found, and still be unread. */
  private dropRead(found: string): void {
    const { ids, from } = this.shown;
    for (const [id, message] of this.messages) {
      if (from === found ? ids.includes(short(id)) : this.wasRead(message))
        this.messages.delete(id);
    }
    this.hasMore &&= this.size > 0;
    this.save();
  }

  private save(): void {
    const messages = [...this.messages.values()].slice(0, MAX_MISSED);
    this.saved.setUnseen(this.topic, messages[0] && { messages, from: this.shown.from });
  }

  private wasRead(message: Stamped): boolean {
    return message.sent_at < this.shown.from || this.shown.ids.includes(short(message.id));
  }
}

/**
 * Counts what came while the page was closed, with one call if all goes well, and otherwise for as
 * long as it takes. A topic is counted once it has its stream, which counts what comes later.
 */
export async function countMissed(client: Client, topics: Topic[]): Promise<void> {
  const opened = Promise.all(topics.map((topic) => topic.opened));
  await Promise.race([opened, new Promise((resolve) => setTimeout(resolve, OPENING_MS))]);
  for (let tries = 0; ; tries++) {
    const owed = topics.filter(({ unread, signal }) => unread.uncounted && !signal.aborted);
    if (owed.length === 0) return;
    const ready = owed.filter(({ hasStream }) => hasStream);
    const places = ready.map(({ name, unread }) => ({ topic: name, after: unread.uncounted }));
    try {
      for (const { topic: name, page, error } of places.length
        ? await client.updates(places)
        : []) {
        const topic = ready.find((it) => it.name === name);
        if (page) topic?.noteMissed(page);
        else if (topic && !mayPass(error)) topic.unread.uncounted = undefined;
      }
    } catch (error) {
      if (!mayPass(error)) return;
    }
    await pause(tries);
  }
}
