// Accounts and rooms, as docs/rooms.md describes them.

import type { Community, CommunityCalls, Fold, Label } from "./community.ts";
import { hasCode, unconfirmed, wasUnsent } from "./error.ts";
import { Failover, type CallOptions } from "./failover.ts";
import { Link, type OnTrouble } from "./link.ts";
import type { Endpoint } from "./types.ts";

export type RoomKind = "private" | "public" | "announcements" | "direct";
export type Role = "owner" | "moderator" | "member";

/** Which of a room's messages notify. */
export type Level = "all" | "mentions" | "none";

export interface Unread {
  /** The position up to which the room has been read. */
  read: number;
  unread: number;
  mentions: number;
}

export interface Room extends Unread {
  id: string;
  kind: RoomKind;
  name: string;
  description: string;
  open: boolean;
  peer: string | null;
  /** They have not accepted, or have left, and so get no message. */
  peer_absent?: boolean;
  /** `null` for one who has been removed. */
  role: Role | null;
  banned: boolean;
  /** You have left it through another node, or by a call that has not succeeded yet. */
  left: boolean;
  /** Why the network brings nothing new for now. */
  held_up: string | null;
  notify: Level;
  community?: Community | null;
}

export interface RoomMessage {
  id: string;
  room: string;
  account: string;
  name: string;
  origin: string;
  sent_at: string;
  /** Its place among this node's messages. It never changes. */
  position: number;
  /** It stands below messages that were sent well after it. */
  late: boolean;
  /** `null` for a kind of message that the node does not know. */
  text: string | null;
  file: { name: string; size: number; pieces: number; preview: boolean } | null;
  edited: boolean;
  mentions_me: boolean;
  reply_to: Quote | null;
  reactions: Reaction[];
  channel?: string;
  /** The root of the thread that it is in. */
  thread?: Quote | null;
  /** How many messages its own thread has. */
  replies?: number;
  /** A name that the sender gave. Show it beside `name`, and never in its place. */
  via?: string | null;
  folded?: Fold | null;
  /** In updates: it is no news, and had this id, which is among the `deleted`. Both name it. */
  replaces?: string;
}

/** The start of a message. It has only its id if that message is not shown. */
export interface Quote {
  id: string;
  name: string | null;
  text: string | null;
}

export interface Reaction {
  emoji: string;
  count: number;
  mine: boolean;
  names: string[];
}

export interface Reacted {
  room: string;
  message: Quote;
  account: string;
  name: string;
  emoji: string;
  on: boolean;
  reactions: Reaction[];
}

export interface RoomQuery {
  room: string;
  channel?: string;
  thread?: string;
  before?: number;
  after?: number;
  around?: string;
  unread?: boolean;
  limit?: number;
  partial?: boolean;
}

export interface RoomPage {
  messages: RoomMessage[];
  older: number | null;
  newer: number | null;
}

export interface Search {
  text?: string;
  room?: string;
  channel?: string;
  from?: string;
  mentions?: boolean;
  before?: number;
  limit?: number;
}

export interface Found {
  /** The newest first. */
  messages: RoomMessage[];
  older: number | null;
  complete: boolean;
}

export interface Invitation {
  id: string;
  from: string;
  from_name: string;
  kind: RoomKind;
  room: string;
  room_name: string;
}

export interface Person {
  account: string;
  /** `null` until they have joined. */
  name: string | null;
  /** What to type to mention a member who has joined. */
  mention: string | null;
  /** `null` for one who is banned. */
  role: Role | null;
  /** For a moderator's approval. */
  waiting?: boolean;
  timed_out_until?: string | null;
}

export interface Device {
  name: string;
  read_only: boolean;
  rooms: string[] | null;
  expires_at: string | null;
}

export interface NotificationSubscription {
  id: string;
  kind: "push" | "webhook";
  url: string;
  /** Whose token made it, unless that is the user's own. */
  device: string | null;
  /** Why its last try failed. */
  problem: string | null;
}

/** The body of a webhook's request, and of a push. */
export interface RoomNotification {
  type: "message" | "invitation";
  timestamp: string;
  data: Invitation & { text: string | null; file: string | null; mentions_me: boolean };
}

export interface Me {
  account: string;
  name: string;
  rooms: Room[];
  invitations: Invitation[];
  ignored: string[];
  device: Device | null;
  is_admin: boolean;
  catching_up: boolean;
  /** While the account is in no room, any earlier ones that an import elsewhere has ended here. */
  moved?: string[];
  cursor: number;
}

export interface Updates {
  messages: RoomMessage[];
  edited: RoomMessage[];
  reactions: Reacted[];
  deleted: { room: string; id: string }[];
  unread: In<Unread & { channels?: (Unread & { id: string })[] }>[];
  rooms: string[];
  me: boolean;
  rebuilt: boolean;
  cursor: number;
  more: boolean;
  /** Stands for `cursor` on a sibling. */
  resume?: number | null;
}

type None = Record<string, never>;
type In<Fields = unknown> = { room: string } & Fields;
type To<Fields = unknown> = In<{ who: string } & Fields>;

/** Each call's fields, and its answer. */
export interface Calls extends CommunityCalls {
  me: [None, Me];
  rename: [{ name: string }, None];
  create: [{ name: string; kind?: RoomKind; description?: string }, In];
  join: [{ link: string }, In];
  accept: [{ invitation: string }, In];
  decline: [{ invitation: string }, None];
  direct: [{ who: string }, In];
  leave: [In, None];
  send: [In<{ text: string; key?: string; reply_to?: string } & Label>, RoomMessage];
  upload: [In<{ size: number; data: string; name?: string; offset?: number }>, { piece: string }];
  send_file: [
    In<
      {
        name: string;
        pieces: string[];
        preview?: string;
        text?: string;
        key?: string;
        reply_to?: string;
      } & Label
    >,
    RoomMessage,
  ];
  download: [In<{ message: string; piece: number }>, { data: string }];
  preview: [In<{ message: string }>, { data: string }];
  edit: [In<{ message: string; text: string }>, RoomMessage];
  react: [In<{ message: string; emoji: string }>, RoomMessage];
  unreact: [In<{ message: string; emoji: string }>, RoomMessage];
  typing: [In, None];
  messages: [RoomQuery, RoomPage];
  mark_read: [In<{ message?: string; channel?: string }>, Unread];
  search: [Search, Found];
  updates: [{ after?: number; resume?: number; wait?: boolean }, Updates];
  members: [
    In<{ after?: string; text?: string; waiting?: boolean; moderators?: boolean; limit?: number }>,
    { members: Person[]; links: number; next: string | null },
  ];
  describe: [In<{ name?: string; description?: string; open?: boolean }>, None];
  invite: [To, None];
  link: [In, { link: string }];
  close_links: [In<{ undo?: boolean }>, None];
  set_role: [To<{ role: Role }>, None];
  remove: [To<{ ban?: boolean; purge?: boolean; undo?: boolean }>, { warning?: string }];
  unban: [To, None];
  delete: [In<{ message: string }>, None];
  purge: [To, None];
  ignore: [{ who: string }, None];
  unignore: [{ who: string }, None];
  notify: [In<{ level: Level; channel?: string }>, None];
  add_webhook: [{ url: string }, { id: string; secret: string }];
  push_key: [None, { key: string }];
  add_push: [{ endpoint: string; p256dh: string; auth: string; site?: string }, { id: string }];
  subscriptions: [None, { subscriptions: NotificationSubscription[] }];
  remove_subscription: [{ id: string }, None];
  devices: [None, { devices: Device[] }];
  add_device: [
    { name: string; read_only?: boolean; rooms?: string[]; expires_in?: string },
    { token: string },
  ];
  revoke_device: [{ name: string }, None];
  export: [None, { account: string }];
  import: [{ account: string }, { warning?: string }];
  sign_up_link: [
    { uses?: number; expires_in?: string; join?: string },
    { code: string; link: string; expires_at: string },
  ];
  close_sign_ups: [None, None];
  recover: [{ user: string }, { accounts: string[] }];
}

/** The calls that change nothing that anybody sees. */
const HARMLESS: (keyof Calls)[] = [
  "me",
  "upload",
  "download",
  "preview",
  "typing",
  "messages",
  "search",
  "updates",
  "members",
  "reports",
  "push_key",
  "subscriptions",
  "devices",
  "export",
  "recover",
];

/** A connection for these calls. It reconnects by itself, and retries no call. */
export class Rooms {
  private readonly failover: Failover;

  private constructor(private readonly link: Link) {
    this.failover = new Failover(link.identity.node);
  }

  static async connect(endpoint: Endpoint, onLink?: OnTrouble): Promise<Rooms> {
    return new Rooms(await Link.open(endpoint, "chat", onLink));
  }

  /** A write whose answer is lost fails with `unconfirmed`. */
  async call<Type extends keyof Calls>(
    type: Type,
    fields: Calls[Type][0],
    options: CallOptions = {},
  ): Promise<Calls[Type][1]> {
    const request = { type, ...(fields as object) };
    let node = "";
    try {
      // It may be too large for a WebSocket's message.
      if (type === "import") return await this.link.fetch<Calls[Type][1]>("chat/import", fields);
      const answer = await this.link.attempt<Calls[Type][1]>(() =>
        this.failover.adapt(request, (node = this.link.identity.node), options),
      );
      this.failover.note(request, node, answer as object);
      return answer;
    } catch (error) {
      const isLost = hasCode(error, "disconnected") && !wasUnsent(error);
      throw isLost && !HARMLESS.includes(type) ? unconfirmed(error) : error;
    }
  }

  /** What is new after a cursor: at once, and then whenever there is news. After a failure, follow again from the last. */
  async *follow(after: number): AsyncGenerator<Updates, never> {
    const [{ link, failover }, request] = [this, () => ({ type: "updates", after })];
    let node = "";
    const answers = await link.ask(() => ({
      ...failover.adapt(request(), (node = link.identity.node), {}),
      type: "follow",
    }));
    try {
      for (;;) {
        const updates = await answers.next<Updates>();
        failover.note(request(), node, updates);
        after = updates.cursor;
        yield updates;
      }
    } finally {
      answers.end();
    }
  }

  close(): void {
    this.link.close();
  }
}
