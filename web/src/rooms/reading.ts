// Moves the open room's read mark. It passes a message only once that, and all unread ones before
// it, have been on the screen, or the reader has skipped them.

import { isTemporary } from "../client/error.ts";
import type { RoomMessage, Unread } from "../client/rooms.ts";
import type { Account } from "./account.ts";
import { keyOf, type Place } from "./place.ts";
import type { Timeline } from "./timeline.ts";

/** A read mark moves at most this often. */
const MARK_MS = 1000;
/** Those of so many places can be repeated. */
const MARKS_KEPT = 20;

/** A sibling hears of marks late, and not at all from a node that has died. No mark moves back. */
export async function repeatMarks({ call, saved }: Account): Promise<void> {
  const all = Promise.allSettled(saved.marks.map((it) => call("mark_read", it)));
  await Promise.race([all, new Promise((done) => setTimeout(done, MARK_MS))]);
}

export class Reading {
  /** Whether the reader has asked to skip all up to the newest message. */
  skips = false;
  /** Whether a message that the page has loaded, or one before those, is still to be seen. */
  hasUnseen = false;
  private readonly seen = new Set<string>();
  private readTo?: RoomMessage;
  private isMarking = false;

  constructor(private readonly account: Account) {}

  see(ids: string[], counts: Unread, { messages, older, newer, isAtEnd, place }: Timeline): void {
    ids.forEach((id) => this.seen.add(id));
    const read = Math.max(counts.read, this.readTo?.position ?? 0);
    const others = messages.filter((it) => it.account !== this.account.me?.account);
    const unread = others.filter(({ position }) => position > read);
    const hasFirst =
      older === null ||
      (messages[0]?.position ?? Infinity) <= read ||
      (newer === null && others.filter((it) => it.position > counts.read).length >= counts.unread);
    const skips = this.skips && isAtEnd;
    let count = skips ? unread.length : 0;
    while (hasFirst && this.seen.delete(unread[count]?.id ?? "")) count++;
    this.skips = false;
    this.hasUnseen = count < unread.length || !(hasFirst || skips);
    if (!this.hasUnseen) this.seen.clear();
    this.readTo = (skips ? messages.at(-1) : unread[count - 1]) ?? this.readTo;
    if (skips || count > 0) void this.mark(place);
  }

  /** Has all devices count the room as read so far, even if the reader goes elsewhere meanwhile. */
  private async mark({ room, channel }: Place): Promise<void> {
    if (this.isMarking) return;
    this.isMarking = true;
    const { call, saved } = this.account;
    for (let marked: RoomMessage | undefined; this.readTo && this.readTo !== marked;) {
      const { readTo } = this;
      const mark = { room, channel, message: readTo.id };
      const others = saved.marks.filter((it) => keyOf(it) !== keyOf(mark));
      saved.marks = [mark, ...others].slice(0, MARKS_KEPT);
      const problem = await call("mark_read", mark).catch((error: unknown) => error);
      if (!isTemporary(problem)) marked = readTo;
      await new Promise((done) => setTimeout(done, MARK_MS));
    }
    this.isMarking = false;
  }
}
