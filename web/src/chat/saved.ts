// What the browser keeps for one account: its topics, places and unsent messages for all tabs, and
// drafts for this one.

import type { ErrorCode, Message, Stamp } from "../client/index.ts";
import type { Tried } from "../client/failover.ts";
import { HOME } from "../page/session.ts";
import { UNSENT, type Vault } from "../page/vault.ts";

/** The name under which earlier releases have stored the topics. */
const LIST = "channels";
const SHOWN = "shown #";
const NO_ROOM = "none";

interface List {
  topics: string[];
  /** The topic that a new tab opens. */
  open?: string;
}

/** The latest messages of a topic that were read. */
export interface Shown {
  /** The ends of their ids. */
  ids: string[];
  /** All that were sent before this time count as read too. */
  from: string;
}

/** The first messages of a topic that were unread when its `Shown` had this `from`. */
export interface Unseen {
  messages: Pick<Message, "id" | "sent_at">[];
  from: string;
}

/** A topic's name, or else a room's id. */
export interface Place {
  topic?: string;
  room?: string;
}

export interface Verdict {
  code: ErrorCode;
  message: string;
}

/** A message of ours that is not acknowledged. */
/** How far a room or a channel has been read. */
interface Mark {
  room: string;
  channel?: string;
  message: string;
}

export interface Unsent extends Place {
  /** Makes it one message, though two tabs send it. */
  key: string;
  text: string;
  reply_to?: string;
  channel?: string;
  thread?: string;
  /** Higher for a later one. */
  number: number;
  /** By the device's clock. */
  typedAt: number;
  /** In a topic, from just before its first try. */
  stamp?: Stamp;
  /** In a room, set once a try may have stored it. Tabs of earlier releases compare it with the account's name. */
  triedAs?: string;
  tried?: Tried;
  /** Why it is no longer tried. */
  verdict?: Verdict;
}

const union = (a: string[], b: string[]) => [...new Set([...a, ...b])];

/** One entry of two that were written without sight of each other, the second by an earlier release. */
export function mergeEntry(name: string, ours: string, old: string): string {
  const by = <T>(merge: (a: T, b: T) => T) =>
    JSON.stringify(merge(JSON.parse(ours) as T, JSON.parse(old) as T));
  if (name === LIST) return by<List>((a, b) => ({ ...a, topics: union(a.topics, b.topics) }));
  if (name.startsWith(SHOWN)) {
    return by<Shown>((a, b) => ({
      ids: union(a.ids, b.ids),
      from: a.from > b.from ? a.from : b.from,
    }));
  }
  if (name.startsWith(UNSENT)) return by<Unsent>((a, b) => ({ ...a, stamp: a.stamp ?? b.stamp }));
  // Cursors cannot be compared. What the other tab has read past ours is in its `Shown`.
  return ours;
}

export class Saved {
  constructor(
    private readonly vault: Vault,
    user: string,
  ) {
    this.adopt(HOME.pathname === "/" ? user : `${user} ${HOME.pathname}`);
    this.adoptUnsent();
  }

  get topics(): string[] {
    return this.list.topics;
  }

  /** Changes the list as it is now, which another tab may have written. False if there is no room. */
  changeTopics(change: (topics: string[]) => string[]): boolean {
    return this.vault.set(LIST, JSON.stringify({ ...this.list, topics: change(this.topics) }));
  }

  /** Calls `changed` when another tab has written the list. */
  watchTopics(changed: () => void): void {
    this.vault.watch(LIST, changed);
  }

  get open(): string | undefined {
    return this.vault.getForTab("open #") ?? this.list.open;
  }

  set open(open: string) {
    this.vault.setForTab("open #", open);
    this.vault.set(LIST, JSON.stringify({ ...this.list, open }));
  }

  draft(topic: string): string {
    return this.vault.getForTab(`draft #${topic}`) ?? "";
  }

  setDraft(topic: string, text: string): void {
    this.vault.setForTab(`draft #${topic}`, text);
  }

  /** The room that this tab shows, or at first the one that was last opened in any. Empty if none. */
  get openRoom(): string {
    const room = this.vault.getForTab("room") ?? this.vault.get("room") ?? NO_ROOM;
    return room === NO_ROOM ? "" : room;
  }

  set openRoom(room: string) {
    if (room !== this.openRoom) this.vault.set("room", room || undefined);
    this.vault.setForTab("room", room || NO_ROOM);
  }

  /** The channel of a community that this tab showed last. */
  channelIn(room: string): string | undefined {
    return this.vault.getForTab(`channel ${room}`);
  }

  setChannelIn(room: string, channel = ""): void {
    this.vault.setForTab(`channel ${room}`, channel);
  }

  /** The last that this tab has made in each place, the latest first. */
  get marks(): Mark[] {
    return JSON.parse(this.vault.getForTab("marks") ?? "[]") as Mark[];
  }

  set marks(marks: Mark[]) {
    this.vault.setForTab("marks", JSON.stringify(marks));
  }

  /** By the key of a room, a channel or a thread. */
  draftIn(place: string): string {
    return this.vault.getForTab(`draft ${place}`) ?? "";
  }

  setDraftIn(place: string, text: string): void {
    this.vault.setForTab(`draft ${place}`, text);
  }

  /** The message that this tab's draft answers. */
  replyIn(place: string): string | undefined {
    return this.vault.getForTab(`reply ${place}`);
  }

  setReplyIn(place: string, message = ""): void {
    this.vault.setForTab(`reply ${place}`, message);
  }

  /** The cursor up to which a topic has been read. */
  readTo(topic: string): string | undefined {
    return this.vault.get(`read #${topic}`);
  }

  setReadTo(topic: string, cursor?: string): void {
    this.vault.set(`read #${topic}`, cursor);
  }

  shown(topic: string): Shown {
    return JSON.parse(this.vault.get(SHOWN + topic) ?? '{"ids":[],"from":""}') as Shown;
  }

  setShown(topic: string, shown?: Shown): void {
    this.vault.set(SHOWN + topic, shown && JSON.stringify(shown));
  }

  unseen(topic: string): Unseen {
    return JSON.parse(this.vault.get(`unseen #${topic}`) ?? '{"messages":[],"from":""}') as Unseen;
  }

  setUnseen(topic: string, unseen?: Unseen): void {
    this.vault.set(`unseen #${topic}`, unseen && JSON.stringify(unseen));
  }

  /** Calls `read` when another tab has read on in a topic. */
  watchShown(read: (topic: string) => void): void {
    this.vault.watch(SHOWN, read);
  }

  /** Of every topic, room and tab, oldest first. */
  get allUnsent(): Unsent[] {
    return this.vault.unsent
      .flatMap((key) => this.unsent(key) ?? [])
      .sort((a, b) => a.number - b.number);
  }

  unsent(key: string): Unsent | undefined {
    const text = this.vault.get(UNSENT + key);
    return text ? (JSON.parse(text) as Unsent) : undefined;
  }

  /** Returns whether there was room. */
  setUnsent(key: string, unsent?: Unsent): boolean {
    return this.vault.set(UNSENT + key, unsent && JSON.stringify(unsent));
  }

  /** Calls `settled` when another tab is done with an unsent message. */
  watchUnsent(settled: (key: string) => void): void {
    this.vault.watch(UNSENT, (key, isRemoved) => isRemoved && settled(key));
  }

  private get list(): List {
    return JSON.parse(this.vault.get(LIST) ?? '{"topics":[]}') as List;
  }

  /** Takes over rooms' messages, which earlier releases kept in a list for each tab and room. */
  private adoptUnsent(): void {
    for (const name of this.vault.namesForTab(UNSENT)) {
      const [room, list = "[]"] = [name.slice(UNSENT.length), this.vault.getForTab(name)];
      const isKept = (JSON.parse(list) as Pick<Unsent, "key" | "text">[]).every((it, number) =>
        this.setUnsent(it.key, { ...it, room, number, typedAt: Date.now() }),
      );
      if (isKept) this.vault.setForTab(name, "");
    }
  }

  /** Takes over what earlier releases filed under the user's name. */
  private adopt(owner: string): void {
    for (const storage of [localStorage, sessionStorage]) {
      for (const [key, value] of Object.entries<string>(storage)) {
        const [, kind, whose, topic] = /^ledgerpost\.(\S+) (.*?)( #.*)?$/s.exec(key) ?? [];
        const isList = kind === "channels.v1";
        if (whose !== owner || !(isList || ["read", "open", "draft"].includes(kind ?? "")))
          continue;
        const name = isList ? LIST : `${kind}${topic}`;
        storage.removeItem(key);
        if (storage === localStorage) this.vault.takeOver(name, value);
        else this.vault.setForTab(name, value);
      }
    }
  }
}
