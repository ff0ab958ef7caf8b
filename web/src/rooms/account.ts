// What the page knows of the user's account and rooms, kept up to date by one chain of calls.

import { mayPass } from "../chat/history.ts";
import type { Saved } from "../chat/saved.ts";
import type { Endpoint } from "../client/index.ts";
import { pause } from "../client/link.ts";
import { Rooms, type Me, type Room, type Updates } from "../client/rooms.ts";
import { Timeline } from "./timeline.ts";

export class Account {
  /** Unset until the node has answered. */
  me?: Me;
  /** The room on the screen, unless a channel is. */
  current?: Room;
  /** Why it may be out of date. */
  problem?: unknown;
  /** The rooms that have had a message since they were last on the screen. */
  readonly news = new Set<string>();
  private readonly timelines = new Map<string, Timeline>();
  private rooms?: Promise<Rooms>;

  constructor(
    private readonly endpoint: Endpoint,
    readonly saved: Saved,
    readonly changed: () => void,
  ) {
    void this.follow();
  }

  get hasUnsent(): boolean {
    return [...this.timelines.values()].some(({ unsent }) => unsent.length > 0);
  }

  readonly call: Rooms["call"] = async (type, fields) => {
    const onLink = (trouble: unknown) => {
      this.problem = trouble;
      this.changed();
    };
    this.rooms ??= Rooms.connect(this.endpoint, onLink).catch((error: unknown) => {
      this.rooms = undefined;
      throw error;
    });
    return (await this.rooms).call(type, fields);
  };

  timeline(room: string): Timeline {
    const timeline = this.timelines.get(room) ?? new Timeline(this, room);
    this.timelines.set(room, timeline);
    return timeline;
  }

  /** Shows that room, or with no id the open channel. */
  open(id = ""): void {
    this.saved.openRoom = id;
    this.current = this.me?.rooms.find((room) => room.id === id);
    this.changed();
  }

  /** Shows a room that a call has just joined. */
  async enter(joined: Promise<{ room: string }>): Promise<void> {
    const { room } = await joined;
    await this.refresh();
    this.open(room);
  }

  async refresh(): Promise<Me> {
    const me = await this.call("me", {});
    const before = this.me;
    this.me = me;
    const isIn = (id: string, it?: Me) => !!it?.rooms.find((room) => room.id === id)?.role;
    const ignoresOthers = before?.ignored.join() !== me.ignored.join();
    for (const [id, timeline] of this.timelines) {
      if (ignoresOthers || isIn(id, before) !== isIn(id, me)) timeline.reset();
    }
    for (const id of this.news) if (!isIn(id, me)) this.news.delete(id);
    // Each may have messages to send from before a reload.
    me.rooms.forEach(({ id }) => this.timeline(id));
    this.open(this.saved.openRoom);
    return me;
  }

  private async follow(): Promise<void> {
    let after: number | undefined;
    for (let failures = 0; this.problem === undefined || mayPass(this.problem);) {
      try {
        after ??= (await this.refresh()).cursor;
        const updates = await this.call("updates", { after, wait: failures === 0 });
        if (updates.me) await this.refresh();
        this.take(updates);
        [after, failures, this.problem] = [updates.cursor, 0, undefined];
      } catch (error) {
        this.problem = error;
        this.changed();
        await pause(failures++);
      }
    }
  }

  private take({ messages, deleted }: Updates): void {
    for (const message of messages) {
      this.timeline(message.room).arrive(message);
      if (message.account !== this.me?.account) this.news.add(message.room);
    }
    for (const { room, id } of deleted) this.timeline(room).remove(id);
    this.changed();
  }
}
