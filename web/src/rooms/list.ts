// The account's invitations and rooms, beside the channels.

import { unsentBadge } from "../chat/rows.ts";
import type { Room } from "../client/rooms.ts";
import { button, h, type Child } from "../page/dom.ts";
import { count } from "../page/format.ts";
import { isInSight } from "../page/sight.ts";
import type { Account } from "./account.ts";
import { showProfile } from "./profile.ts";
import { showSearch } from "./search.ts";
import { showAddRoom, showInvitation, titleOf } from "./settings.ts";

/** The node counts no further. */
const MAX_UNREAD = 999;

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
  const rooms = me.rooms
    .toSorted((a, b) => titleOf(a).localeCompare(titleOf(b)))
    .map((room) => {
      const label = [
        name(titleOf(room)),
        account.hasProblemIn(room.id) && unsentBadge(),
        unread.has(room) && badges(room),
      ];
      return entry(room.id, label, () => account.open(room.id), {
        "aria-current": String(room === current),
      });
    });
  return [
    rooms.length > 0 && entry("search", "Search", () => showSearch(account), { class: "quiet" }),
    invitations,
    rooms,
    entry("add", "Add a room", () => showAddRoom(account), { class: "quiet" }),
    entry("account", "Your account", () => showProfile(account, me), { class: "quiet" }),
  ];
}
