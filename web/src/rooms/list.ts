// The account's invitations and rooms, as the list at the side shows them.

import { avatar, unsentBadge } from "../chat/rows.ts";
import { GENERAL, type Community } from "../client/community.ts";
import type { Room, Unread } from "../client/rooms.ts";
import { button, h, type Child } from "../page/dom.ts";
import { count } from "../page/format.ts";
import { icon, type Icon } from "../page/icons.ts";
import { isInSight } from "../page/sight.ts";
import type { Account } from "./account.ts";
import { showReports } from "./moderation.ts";
import { showSearch } from "./search.ts";
import { showAddRoom, showInvitation, titleOf } from "./settings.ts";

/** The node counts no further. */
const MAX_UNREAD = 999;

const ICONS: Record<string, Icon> = { private: "lock", announcements: "horn" };

/** What stands before a room's name. */
export const emblem = (room: Room) =>
  room.peer ? avatar(titleOf(room), room.peer) : icon(ICONS[room.kind] ?? "bubble");

export const unreadText = (unread: number) => count(unread) + (unread === MAX_UNREAD ? "+" : "");

const MOVED =
  "Your account has moved: its export was imported on another node. If not by you, it is stolen.";
/** So many communities all show their channels at first. Of more, only the open one does. */
const MOST_EXPANDED = 3;
/** What the user has chosen instead, by room. */
const expanded = new Map<string, boolean>();

/** Whether the open place is being read at its end, so that its count is about to go. */
const isBeingRead = ({ timeline, reading }: Account) =>
  !!timeline?.isAtEnd && !reading.hasUnseen && isInSight();

/** The rooms that have something unread, other than that. */
export function unreadRooms(account: Account): Room[] {
  const going = isBeingRead(account) ? account.counts.unread : 0;
  return account.me?.rooms.filter((it) => it.unread > (it === account.current ? going : 0)) ?? [];
}

function badges({ unread, mentions }: Unread): Child {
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
      account.hasProblemIn({ room: room.id }) && unsentBadge(),
      unread.has(room) && badges(room),
    ];
    return entry(room.id, label, () => account.open(room.id, { channel: GENERAL }), {
      "aria-current": String(room === current),
    });
  };
  const communities = me.rooms.filter((it) => it.community && it.role);
  const channelEntries = (room: Room, { channels, reports }: Community) => [
    channels.map((it) => {
      const isOpen = room === current && it === account.channel;
      const isRead = it.unread === 0 || (it === account.counts && isBeingRead(account));
      const hasProblem = account.hasProblemIn({ room: room.id, channel: it.id });
      const picture = icon(it.closed ? "lock" : it.announcements ? "horn" : "hash");
      const label = [picture, name(it.name), hasProblem && unsentBadge(), !isRead && badges(it)];
      const open = () => account.open(room.id, { channel: it.id });
      const attributes = { class: "channel", "aria-current": String(isOpen) };
      const isListed = !it.closed || isOpen || !isRead || hasProblem;
      return isListed && entry(`${room.id} ${it.id}`, label, open, attributes);
    }),
    reports > 0 &&
      entry(
        `${room.id} reports`,
        [icon("shield"), name("Reports"), h("span", "badge refused", count(reports))],
        () => showReports(account, room),
        { class: "channel" },
      ),
  ];
  const communityEntries = (room: Room) => {
    const isExpanded =
      expanded.get(room.id) ?? (room === current || communities.length <= MOST_EXPANDED);
    const flip = () => {
      expanded.set(room.id, !isExpanded);
      account.changed();
    };
    const hasProblem = room.community?.channels.some(({ id }) =>
      account.hasProblemIn({ room: room.id, channel: id }),
    );
    const label = [
      avatar(titleOf(room), room.id),
      name(titleOf(room)),
      !isExpanded && [hasProblem && unsentBadge(), unread.has(room) && badges(room)],
      icon(isExpanded ? "down" : "next"),
    ];
    const attributes = { class: "community", "aria-expanded": String(isExpanded) };
    return [
      h("li", { "data-key": room.id }, button(label, flip, attributes)),
      isExpanded && room.community && channelEntries(room, room.community),
    ];
  };
  const section = (title: string, entries: Child[]) =>
    entries.length > 0 && [h("li", { class: "section", "data-key": title }, title), entries];
  const rooms = me.rooms.toSorted((a, b) => titleOf(a).localeCompare(titleOf(b)));
  const tool = (it: Icon, label: string, show: (account: Account) => void) =>
    entry(label, [icon(it), label], () => show(account), { class: "quiet" });
  return [
    rooms.length > 0 && tool("search", "Search", showSearch),
    tool("plus", "Add a room", showAddRoom),
    !!me.moved?.length && h("li", { class: "warn", "data-key": "moved" }, MOVED),
    section("Invitations", invitations),
    rooms.filter((it) => communities.includes(it)).map(communityEntries),
    section(
      "Rooms",
      rooms.filter((it) => it.kind !== "direct" && !communities.includes(it)).map(roomEntry),
    ),
    section("Direct messages", rooms.filter((it) => it.kind === "direct").map(roomEntry)),
  ];
}
