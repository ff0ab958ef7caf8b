// The account's invitations and rooms, beside the channels.

import { button, h, type Child } from "../page/dom.ts";
import type { Account } from "./account.ts";
import { showProfile } from "./profile.ts";
import { showAddRoom, showInvitation, titleOf } from "./settings.ts";

/** `opened` hears that the user has chosen something. */
export function roomList(account: Account, opened: () => void): Child {
  const { me, current, news } = account;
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
  const rooms = me.rooms
    .toSorted((a, b) => titleOf(a).localeCompare(titleOf(b)))
    .map((room) => {
      const label = [name(titleOf(room)), news.has(room.id) && h("span", "mark", "new")];
      return entry(room.id, label, () => account.open(room.id), {
        "aria-current": String(room === current),
      });
    });
  return [
    invitations,
    rooms,
    entry("add", "Add a room", () => showAddRoom(account), { class: "quiet" }),
    entry("account", "Your account", () => showProfile(account, me), { class: "quiet" }),
  ];
}
