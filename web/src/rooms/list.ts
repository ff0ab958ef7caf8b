// The account's invitations and rooms, as the list at the side shows them.

import { avatar, unsentBadge } from "../chat/rows.ts";
import type { Room } from "../client/rooms.ts";
import { button, h, type Child } from "../page/dom.ts";
import { count } from "../page/format.ts";
import { icon, type Icon } from "../page/icons.ts";
import { isInSight } from "../page/sight.ts";
import type { Account } from "./account.ts";
import { showSearch } from "./search.ts";
import { showAddRoom, showInvitation, titleOf } from "./settings.ts";

/** The node counts no further. */
const MAX_UNREAD = 999;

const ICONS: Record<string, Icon> = { private: "lock", announcements: "horn" };

/** What stands before a room's name. */
export const emblem = (room: Room) =>
  room.peer ? avatar(titleOf(room), room.peer) : icon(ICONS[room.kind] ?? "bubble");

export const unreadText = (unread: number) => count(unread) + (unread === MAX_UNREAD ? "+" : "");

/** The rooms that have something unread, other than one that is being read at its end. */
export function unreadRooms({ me, current, timeline, reading }: Account): Room[] {
  const isBeingRead = (room: Room) =>
    room === current && timeline?.isAtEnd && !reading.hasUnseen && isInSight();
  return me?.rooms.filter((room) => room.unread > 0 && !isBeingRead(room)) ?? [];
}

function badges({ unread, mentions }: Room): Child {
  const badge = (kind: string, text: string, label: string) =>
    h("span", { class: `badge ${kind}`, "aria-label": label }, text);
  return [
    mentions > 0 && badge("for-me", `@${unreadText(mentions)}`, `${unreadText(mentions)} for you`),
    badge("unread", unreadText(unread), `${unreadText(unread)} unread`),
  ];
}

/** `opened` hears that the user has chosen something. */
export function roomList(account: Account, opened: () => void): Child {
  const { me, current } = account;
  if (!me) return;
  const entry = (key: string, label: Child, open: () => void, attributes = {}) => {
    const choose = () => {
      opened();
      open();
    };
    return h("li", { "data-key": key }, button(label, choose, attributes));
  };
  const name = (text: string) => h("bdi", "room-name", text);
  const invitations = me.invitations.map((it) => {
    const label = [
      name(it.room_name),
      h("span", "mark", it.kind === "direct" ? "request" : "invitation"),
    ];
    return entry(it.id, label, () => showInvitation(account, it));
  });
  const unread = new Set(unreadRooms(account));
  const roomEntry = (room: Room) => {
    const label = [
      emblem(room),
      name(titleOf(room)),
      account.hasProblemIn(room.id) && unsentBadge(),
      unread.has(room) && badges(room),
    ];
    return entry(room.id, label, () => account.open(room.id), {
      "aria-current": String(room === current),
    });
  };
  const section = (title: string, entries: Child[]) =>
    entries.length > 0 && [h("li", { class: "section", "data-key": title }, title), entries];
  const rooms = me.rooms.toSorted((a, b) => titleOf(a).localeCompare(titleOf(b)));
  const tool = (it: Icon, label: string, show: (account: Account) => void) =>
    entry(label, [icon(it), label], () => show(account), { class: "quiet" });
  return [
    rooms.length > 0 && tool("search", "Search", showSearch),
    tool("plus", "Add a room", showAddRoom),
    section("Invitations", invitations),
    section("Rooms", rooms.filter((it) => it.kind !== "direct").map(roomEntry)),
    section("Direct messages", rooms.filter((it) => it.kind === "direct").map(roomEntry)),
  ];
}
