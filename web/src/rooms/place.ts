// A place is what one pane shows: a room, a community's channel, or a thread.

import { GENERAL } from "../client/community.ts";
import type { Room, RoomMessage } from "../client/rooms.ts";

export interface Place {
  room: string;
  /** Set in a community, and only there. */
  channel?: string;
  thread?: string;
}

/** A room keeps its key, and so its draft, when it becomes a community. */
export const keyOf = ({ room, channel, thread }: Partial<Place>) =>
  [room, channel !== GENERAL && channel, thread].filter(Boolean).join(" ");

export const isSamePlace = (a: Place, b: Place) => keyOf(a) === keyOf(b) && a.channel === b.channel;

/** A channel has its threads' messages too, and a thread has its root. */
export function holds({ room, channel, thread }: Place, message: RoomMessage): boolean {
  if (message.room !== room) return false;
  if (thread) return message.id === thread || message.thread?.id === thread;
  return !channel || message.channel === channel;
}

export const channelOf = (room: Room, id?: string) =>
  room.community?.channels.find((it) => it.id === id);
