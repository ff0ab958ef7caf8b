// The API's JSON, as docs/api.md describes it.

export interface Endpoint {
  /** Such as `http://127.0.0.1:7700`. */
  url: string | URL;
  token: string;
  /** What `onSiblings` last heard, so that a client can start while `url` is down. */
  siblings?: string[];
  /** Hears the addresses of the other nodes that serve this user, when they change. */
  onSiblings?: (urls: string[]) => void;
}

/** Who the node takes a connection for. */
export interface Hello {
  node: string;
  user: string;
  /** The other nodes that serve this user, if there are any. */
  siblings?: { node: string; url: string }[];
}

/** Has `text` if its payload is UTF-8, and otherwise `base64`. */
export interface Message {
  id: string;
  topic: string;
  sender: string;
  /** The node that it was published through. */
  origin: string;
  /** Whether `origin` signed it. If not, it is old or forged, and may be from anybody. */
  verified: boolean;
  sent_at: string;
  text?: string;
  base64?: string;
}

/** Equal stamps make equal publishes the same message. The time is in microseconds. */
export interface Stamp {
  sent_at: number;
  salt: number;
  /** The node that gave it. Through another, it would make another message. */
  node?: string;
}

/** Says that a message is on the disks of `copies`. */
export interface Receipt {
  id: string;
  sent_at: string;
  /** At least three. */
  copies: string[];
}

export interface PageQuery {
  limit?: number;
  before?: string;
  after?: string;
  // Off by default. It gives a page where a whole one is refused, as 2.6% were in simulated
  // outages. It is off because the page may have a hole. Turn it on after `unavailable`, and heed
  // `complete`. See journal/reading-four-keepers.md.
  /** Accepts a page that may lack a message, if too few keepers answer. */
  partial?: boolean;
}

export interface Page {
  /** Oldest first. */
  messages: Message[];
  older: string | null;
  newer: string;
  more: boolean;
  complete: boolean;
  /** Messages after the cursor `after` may have expired unread. */
  expired: boolean;
}

export type Kind = "relay" | "send" | "store";
/** Weighted units. */
export type Work = Record<Kind, number>;

export type Standing =
  "cut_off" | "throttled" | "in_credit" | "contributor" | "newcomer" | "indebted";

/** Both sides' totals, signed by both. Each record is keyed by node id. */
export interface Checkpoint {
  owed: Record<string, number>;
  forgiven: Record<string, number>;
  owed_by_kind: Record<string, Work>;
  signed_bytes: string;
  signatures: Record<string, string>;
}

export interface Peer {
  id: string;
  connected: boolean;
  /** The release that it says it runs, while it is connected. */
  version: string | null;
  member: boolean;
  /** What it calls its operator. Nobody has checked that. */
  operator_name: string | null;
  /** How it treats this node, if it has lately refused it for taking too much. */
  refuses_us: Exclude<Limited, "ok"> | null;
  standing: Standing;
  reason: string;
  remedy: string;
  /** What the peer owes by the checkpoint. Negative if this node owes. */
  balance: number;
  unsigned: number;
  soft_limit: number;
  hard_limit: number;
  throttled_total: number;
  refused_total: number;
  checkpoint: Checkpoint | null;
  live: { reserved: number; exposure: number };
}

export type Limited = "ok" | "throttled" | "cut_off";

export interface Operator {
  id: string;
  name: string | null;
  /** Whether it runs this node. */
  own: boolean;
  stores: number;
  standing: Limited;
  /** Units of work on this node's links, before forgiveness. */
  took: number;
  gave: number;
  /** Bytes. */
  disk: { used: number; limit: number };
  traffic: { used: number; limit: number };
}

/** Bytes. */
export interface Budget {
  budget: number;
  used: number;
}

export interface Operators {
  budgets: { disk: Budget | null; traffic: Budget };
  /** Heaviest first. */
  operators: Operator[];
}

/** Bytes in 30 days. */
export type Amounts = Record<"publish" | "read", number>;

export interface Users {
  admin_used: Amounts;
  users: { name: string; quota: Amounts; used: Amounts; over_quota: boolean }[];
}

export interface Status {
  id: string;
  not_ready: string | null;
  warning?: string | null;
  /** How other nodes treat this one. */
  standing: { state: Limited; reason: string; remedy: string };
  /** The users may be from a backup, with tokens that were revoked since. */
  users_restored?: boolean;
  member: boolean;
  links: number;
  /** This release, peers counted by release, and stores counted by ability. */
  versions: { own: string; peers: Record<string, number>; abilities: Record<string, number> };
  stores: number;
  store: StoreStatus | null;
  counters: Record<string, number>;
  bill: Bill;
}

export type Bytes = Record<`${"given_to" | "taken_from"}_${"nodes" | "users"}`, number>;

/** All that the node has sent and received in this month. */
export interface Bill {
  month: string;
  so_far: Bytes;
  /** `null` until the node has run for an hour. */
  projected: Bytes | null;
}

export interface StoreStatus {
  leaving: boolean;
  log: { messages: number; bytes: number; max_bytes: number; damage: number };
  replica: {
    spans: number;
    ready_spans: number;
    backlog: number;
    copied_messages: number;
    copied_bytes: number;
    silent: string[];
    handed_over: boolean;
  };
}

/** Signed work over time, in at most `capacity` buckets of `step_s` seconds, oldest first. */
export interface Series {
  step_s: number;
  capacity: number;
  buckets: Bucket[];
}

export interface Bucket {
  start_s: number;
  gave: Work;
  took: Work;
  refused: number;
}
