// What a community adds to a room, as docs/communities.md describes it.

import type { Level, RoomMessage, Unread } from "./rooms.ts";

/** The first channel's id. It has all messages that name no other. */
export const GENERAL = "00000000";

export type Entry = "open" | "approval" | "closed";

/** The rule that a message breaks. Show such a message collapsed. */
export type Fold =
  "unapproved" | "timeout" | "slow_mode" | "mentions" | "announcements" | "closed" | "no_channel";

export interface RoomChannel extends Unread {
  id: string;
  name: string;
  /** Only moderators write. */
  announcements: boolean;
  closed: boolean;
  notify: Level;
}

export interface Community {
  founder: string;
  entry: Entry;
  /** Seconds between a member's messages. */
  slow_mode: number;
  max_mentions: number;
  /** You await a moderator's approval. */
  waiting: boolean;
  timed_out_until: string | null;
  /** How many are open. Only moderators are told. */
  reports: number;
  /** It changes whenever a message's `folded` may have. */
  rules_version: string;
  channels: RoomChannel[];
}

export interface Rules {
  entry?: Entry;
  /** Those who joined within this time are not approved when `entry` stops being open. */
  recent?: string;
  slow_mode?: string;
  max_mentions?: number;
}

export interface Report {
  message: RoomMessage;
  by: string[];
}

/** Where in a community a message goes, and in whose name a bot or a bridge sends it. */
export interface Label {
  channel?: string;
  thread?: string;
  via?: string;
}

type None = Record<string, never>;
type In<Fields = unknown> = { room: string } & Fields;

export interface CommunityCalls {
  create_community: [
    { name: string; description?: string; channels?: string[] },
    In<{ founder_key: string }>,
  ];
  add_channel: [In<{ name: string; announcements?: boolean }>, { channel: string }];
  set_channel: [
    In<{ channel: string; name?: string; announcements?: boolean; closed?: boolean }>,
    None,
  ];
  set_rules: [In<Rules>, { warning?: string }];
  approve: [In<{ who: string[] }>, None];
  time_out: [In<{ who: string; duration: string }>, None];
  ban: [In<{ who: string[] }>, None];
  report: [In<{ message: string }>, None];
  reports: [In<{ before?: number }>, { reports: Report[]; older?: number }];
  dismiss: [In<{ message: string }>, None];
  add_hook: [In<{ name: string; channel?: string }>, { path: string }];
}
