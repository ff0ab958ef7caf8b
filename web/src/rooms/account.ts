// What the page knows of the user's account and rooms, kept up to date by one stream of updates.

import { mayPass } from "../chat/history.ts";
import type { Saved } from "../chat/saved.ts";
import { GENERAL, type RoomChannel } from "../client/community.ts";
import type { Endpoint } from "../client/index.ts";
import { pause } from "../client/link.ts";
import {
  Rooms,
  type Me,
  type Room,
  type RoomMessage,
  type Unread,
  type Updates,
} from "../client/rooms.ts";
import { Route } from "../client/route.ts";
import { HOME } from "../page/session.ts";
import { isInSight } from "../page/sight.ts";
import { noteNames } from "./names.ts";
import { Outbox } from "./outbox.ts";
import { moderates } from "./people.ts";
import { channelOf, isSamePlace, keyOf, type Place } from "./place.ts";
import { Reading, repeatMarks } from "./reading.ts";
import { Roles } from "./roles.ts";
import { Timeline } from "./timeline.ts";
import { Uploads } from "./uploads.ts";

const MESSAGE_LINK = /(?:^|[#&]message=)([0-9a-f]{32})\.([0-9a-f]{32})$/;
/** The timelines of so many rooms that were open are kept, to show while the node is away. */
const MAX_EARLIER = 20;
/** A thread's messages are read in its channel. */
const NOTHING_UNREAD: Unread = { read: Infinity, unread: 0, mentions: 0 };

/** Where in a room to open it. */
type Goal = Omit<Place, "room"> & { message?: string };

export class Account {
  /** Unset until the node has answered. */
  me?: Me;
  /** The room on the screen, unless a topic is, and its messages. */
  current?: Room;
  timeline?: Timeline;
  reading = new Reading(this);
  /** How far that room had been read when it was opened. */
  newAfter = Infinity;
  /** The message there that a link has led to. */
  linked?: string;
  isLinkDead = false;
  /** The folded messages there that the reader has asked to see. */
  readonly unfolded = new Set<string>();
  /** The key of the row to scroll to, until that is done. */
  wanted?: string;
  /** Why it may be out of date. */
  problem?: unknown;
  onUpdates?: (updates: Updates) => void;
  /** Settles once `me` is set. */
  readonly ready: Promise<void>;
  readonly uploads = new Uploads(this);
  readonly roles = new Roles(this);
  private readonly outboxes = new Map<string, Outbox>();
  /** The latest first. They follow the updates too. */
  private earlier: Timeline[] = [];
  private readonly watchers = new Set<{ message: RoomMessage; onGone: () => void }>();
  private rooms?: Promise<Rooms>;
  /** Updates up to this cursor may be from before the open room's rules last changed. */
  private ruledAt = -Infinity;

  constructor(
    private readonly endpoint: Endpoint,
    readonly saved: Saved,
    readonly changed: () => void,
  ) {
    this.ready = new Promise((resolve) => void this.follow(resolve));
    saved.watchUnsent((key) => this.outboxes.forEach((outbox) => outbox.discard(key)));
  }

  get hasUnsent(): boolean {
    const isOwed = ({ id }: Room) => this.outboxes.get(id)?.outgoing.length;
    return this.uploads.isBusy || !!this.me?.rooms.some(isOwed);
  }

  /** The address of the node in use, which new links name. It ends with a slash. */
  get home(): string {
    return String(Route.of(this.endpoint).endpoint.url).replace(/\/?$/, "/");
  }

  /** The open one, in a community. */
  get channel(): RoomChannel | undefined {
    return this.current && channelOf(this.current, this.timeline?.place.channel);
  }

  /** Of the open place. */
  get counts(): Unread {
    return this.countsOf(this.timeline?.place);
  }

  private countsOf(place?: Place): Unread {
    const room = this.current;
    if (!room || !place || place.thread) return NOTHING_UNREAD;
    return channelOf(room, place.channel) ?? room;
  }

  /** The message in the open place that is being answered. */
  get replyTo(): string | undefined {
    return this.timeline && this.saved.replyIn(keyOf(this.timeline.place));
  }

  set replyTo(message: string | undefined) {
    if (this.timeline) this.saved.setReplyIn(keyOf(this.timeline.place), message);
  }

  /** Whether a message or a file of ours has failed to get there. */
  hasProblemIn(place: Place): boolean {
    const unsent = this.outboxes.get(place.room)?.shownIn(place) ?? [];
    return unsent.some(({ problem }) => problem) || this.uploads.hasProblemIn(place);
  }

  readonly call: Rooms["call"] = async (type, fields, options) =>
    (await this.connected()).call(type, fields, options);

  private connected(): Promise<Rooms> {
    const onLink = (trouble: unknown) => {
      this.problem = trouble;
      this.changed();
    };
    this.rooms ??= Rooms.connect(this.endpoint, onLink).catch((error: unknown) => {
      this.rooms = undefined;
      throw error;
    });
    return this.rooms;
  }

  outbox(room: string): Outbox {
    const outbox = this.outboxes.get(room) ?? new Outbox(this, room);
    this.outboxes.set(room, outbox);
    return outbox;
  }

  /** Goes on with what other tabs have left unsent. */
  takeOver(): void {
    for (const { room } of this.saved.allUnsent) if (room && this.me) this.outbox(room).takeOver();
  }

  mayWrite(room: Room): boolean {
    const hasRole = room.kind === "announcements" ? moderates(room) : !!room.role;
    return hasRole && !room.community?.waiting && !this.me?.device?.read_only;
  }

  /** Whether the open channel, if any, takes the account's messages. */
  mayPost(room: Room): boolean {
    const { closed, announcements } = this.channel ?? {};
    return this.mayWrite(room) && !closed && (!announcements || moderates(room));
  }

  /** Calls `onGone` if the message is deleted, or may no longer be shown, before `until`. */
  watch(message: RoomMessage, until: AbortSignal, onGone: () => void): void {
    const watcher = { message, onGone };
    this.watchers.add(watcher);
    until.addEventListener("abort", () => this.watchers.delete(watcher));
  }

  private drop(isGone: (message: RoomMessage) => boolean): void {
    for (const { message, onGone } of this.watchers) if (isGone(message)) onGone();
  }

  /** Shows that room at a message, or else at its first unread one. With no id, the open topic. */
  open(id = "", { message, ...goal }: Goal = {}): void {
    this.saved.openRoom = id;
    const room = (this.current = this.me?.rooms.find((room) => room.id === id));
    this.roles.follow(room);
    const [place, left] = [room && this.placeIn(room, { message, ...goal }), this.timeline];
    const isOpen = !!place && !!left && isSamePlace(place, left.place);
    const { unread, read } = this.countsOf(place);
    if (!isOpen) {
      [this.newAfter, this.reading] = [unread ? read : Infinity, new Reading(this)];
      this.unfolded.clear();
      if (place) this.saved.setChannelIn(id, place.channel);
    }
    if (!isOpen && left) {
      const others = this.earlier.filter((it) => !isSamePlace(it.place, left.place));
      this.earlier = [left, ...others].slice(0, MAX_EARLIER);
    }
    if (!place) {
      this.timeline = undefined;
    } else if (message) {
      const isLoaded = isOpen && left.messages.some((it) => it.id === message);
      if (!isLoaded) this.timeline = new Timeline(this, place, { around: message });
      [this.wanted, this.linked, this.isLinkDead] = [message, message, false];
      this.unfolded.add(message);
    } else if (!isOpen) {
      // A token that cannot move the mark would always start at the same place.
      const hasNew = unread > 0 && !this.me?.device?.read_only;
      this.timeline = new Timeline(this, place, hasNew ? { unread: true } : {});
      const kept = this.earlier.find((it) => isSamePlace(it.place, place));
      if (this.problem) this.timeline.messages = [...(kept?.messages ?? [])];
      [this.wanted, this.linked, this.isLinkDead] = [hasNew ? "new" : undefined, undefined, false];
    }
    this.changed();
  }

  /** Without a goal, a room stays where it is open, and a community opens where it was. */
  private placeIn(room: Room, { channel, thread, message }: Goal): Place {
    const { place: open, messages = [] } = this.timeline ?? {};
    const isThere = !message || messages.some(({ id }) => id === message);
    const stays = !channel && !thread && open?.room === room.id;
    if (!room.community)
      return stays && isThere && !open.channel ? open : { room: room.id, thread };
    if (stays && channelOf(room, open.channel)) return open;
    const known = channelOf(room, channel ?? this.saved.channelIn(room.id));
    return { room: room.id, channel: known?.id ?? GENERAL, thread };
  }

  /** Shows a message of which only the id is known. */
  openMessage(room: string, message: string): void {
    const isCommunity = this.me?.rooms.some((it) => it.id === room && it.community);
    if (!isCommunity || this.timeline?.messages.some(({ id }) => id === message))
      return this.open(room, { message });
    // If that fails, the timeline's own read says why.
    void this.call("messages", { room, around: message, limit: 1 })
      .then((page) => page.messages.find(({ id }) => id === message)?.channel)
      .catch(() => undefined)
      .then((channel) => this.open(room, { channel, message }));
  }

  /** Returns whether it is a link to a message in one of the account's rooms. */
  openLink(link: string): boolean {
    const [, room = "", message = ""] = MESSAGE_LINK.exec(link) ?? [];
    const isOurs = !!this.me?.rooms.some(({ id }) => id === room);
    if (isOurs) this.openMessage(room, message);
    return isOurs;
  }

  /** The room does not show the message that a link has led to. */
  missLink(): void {
    if (!this.timeline?.start.around) return;
    this.isLinkDead = this.timeline.start.around === this.linked;
    this.reload();
  }

  toNewest(): void {
    const { timeline } = this;
    if (timeline?.newer === null && timeline.older !== undefined) timeline.isAtEnd = true;
    else if (!timeline?.isAtEnd) this.reload();
    [this.wanted, this.isLinkDead] = [undefined, false];
    this.changed();
  }

  /** What lies between counts as read. */
  skipToNewest(): void {
    this.toNewest();
    this.reading.skips = true;
  }

  toFirstUnread(): void {
    this.timeline = undefined;
    this.open(this.current?.id);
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
    noteNames([me]);
    const isIn = (id: string, it?: Me) => !!it?.rooms.find((room) => room.id === id)?.role;
    const ignoresOthers = before?.ignored.join() !== me.ignored.join();
    const open = this.saved.openRoom;
    if (ignoresOthers || isIn(open, before) !== isIn(open, me)) this.reload();
    const rules = (it?: Me) => it?.rooms.find(({ id }) => id === open)?.community?.rules_version;
    if (before && rules(before) !== rules(me)) {
      this.ruledAt = me.cursor;
      this.timeline?.refold();
    }
    for (const { room } of this.saved.allUnsent) if (room) this.outbox(room);
    this.open(open);
    this.earlier = this.earlier.filter((it) => !ignoresOthers && isIn(it.place.room, me));
    this.drop((it) => !isIn(it.room, me) || me.ignored.includes(it.account));
    return me;
  }

  /** Loads the open room anew, from its newest message. */
  private reload(): void {
    this.timeline &&= new Timeline(this, this.timeline.place);
    [this.wanted, this.reading] = [undefined, new Reading(this)];
    this.changed();
  }

  /** The same at the reader's place, after the positions have changed. */
  private reopen(): void {
    const { isAtEnd, readerAt, place } = this.timeline ?? {};
    this.reload();
    this.newAfter = this.counts.unread ? this.counts.read : Infinity;
    if (isAtEnd || !readerAt || !place) return;
    [this.timeline, this.wanted] = [new Timeline(this, place, { around: readerAt }), readerAt];
  }

  private async follow(onReady: () => void): Promise<void> {
    let after: number | undefined;
    for (let failures = 0; this.problem === undefined || mayPass(this.problem);) {
      try {
        if (after === undefined) {
          await this.connected();
          if (this.home !== HOME.href) await repeatMarks(this);
          after = (await this.refresh()).cursor;
        }
        onReady();
        for await (const updates of (await this.connected()).follow(after)) {
          if (updates.rebuilt) await repeatMarks(this);
          if (updates.me || updates.rebuilt) await this.refresh();
          [failures, this.problem] = [0, undefined];
          if (updates.rebuilt) break;
          this.take(updates);
          after = updates.cursor;
        }
        // The node has rebuilt its rooms, so the positions that the page has may be gone.
        [after, this.earlier] = [this.me?.cursor, []];
        this.drop(() => true);
        this.reopen();
      } catch (error) {
        [this.problem, this.ruledAt] = [error, -Infinity];
        this.changed();
        await pause(failures++);
      }
    }
  }

  private take(updates: Updates): void {
    for (const message of updates.messages) {
      if (message.account === this.me?.account) this.outboxes.get(message.room)?.onEcho(message);
    }
    for (const { room, id } of updates.deleted) this.outboxes.get(room)?.onDeleted(id);
    for (const { room: id, channels = [], ...counts } of updates.unread) {
      const room = this.me?.rooms.find((it) => it.id === id);
      if (!room) continue;
      Object.assign(room, counts);
      for (const it of channels) Object.assign(channelOf(room, it.id) ?? {}, it);
    }
    // What comes while the reader is elsewhere in the room, or cannot see it, is new to them.
    const { counts, timeline } = this;
    if (counts.unread && timeline && !(timeline.isAtEnd && isInSight())) {
      const stays = timeline.isAtEnd && !this.me?.device?.read_only;
      if (stays || this.newAfter === Infinity) this.newAfter = counts.read;
      if (stays) [this.wanted, timeline.isAtEnd] = ["new", false];
    }
    timeline?.take(updates);
    const thread = timeline?.place.thread;
    const root = updates.messages.find(({ replaces }) => thread && replaces === thread);
    if (root) this.open(root.room, { channel: root.channel, thread: root.id });
    if (updates.messages.length > 0 && updates.cursor <= this.ruledAt) timeline?.refold();
    this.earlier.forEach((it) => it.take(updates));
    this.drop((message) => updates.deleted.some(({ id }) => id === message.id));
    this.roles.take(updates.rooms);
    this.onUpdates?.(updates);
    this.changed();
  }
}
