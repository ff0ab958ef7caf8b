// The dialogs for getting into a room, and for changing or leaving one.

import { LEAVE_UNSENT } from "../chat/sender.ts";
import type { Invitation, Room, RoomKind } from "../client/rooms.ts";
import { check, checkbox, copyable, Dialog, field, select } from "../page/dialog.ts";
import { h } from "../page/dom.ts";
import { shortId } from "../page/format.ts";
import type { Account } from "./account.ts";
import { createCommunity, showChannels, showHooks } from "./community.ts";
import { showCrowd, showRules } from "./moderation.ts";
import { levelField } from "./notifications.ts";
import { idInput, moderates, showInvite, showMembers } from "./people.ts";

const KINDS: Record<RoomKind, string> = {
  private: "Private: for those whom moderators admit",
  public: "Public: for anybody with its link",
  announcements: "Announcements: only moderators write",
  direct: "Direct messages",
};
const COMMUNITY = "Community: channels and moderation, for anybody with its link";
const TRUST = "Each member's own node can read this room. No other node can.";

export const titleOf = ({ name, peer, id }: Room) => name || shortId(peer ?? id);

/** With `isAgreed`, the user has already chosen to follow the `link`. */
export function showAddRoom(account: Account, link?: string, { isAgreed = false } = {}): void {
  const dialog = new Dialog("Add a room");
  const { call } = account;
  const enter = (join: () => Promise<{ room: string }>) => () =>
    account.enter(join()).then(() => dialog.close());
  const pasted = h("input", { required: true, autofocus: true, value: link });
  const follow = enter(() => call("join", { link: pasted.value }));
  const join = dialog.form("Join", follow, field("Link", pasted));
  if (isAgreed) void dialog.run(follow);
  if (link) return dialog.show(h("p", {}, "Its members will see your name and your node."), join);

  const [name, who] = [h("input", { required: true, autofocus: true, dir: "auto" }), idInput()];
  const kinds = Object.entries(KINDS).filter(([kind]) => kind !== "direct");
  const kind = select([...kinds, ["community", COMMUNITY]]);
  const channels = h("input", { autocapitalize: "none", placeholder: "help, off-topic" });
  const channelsField = field("Channels besides #general", channels);
  channelsField.hidden = true;
  kind.onchange = () => (channelsField.hidden = kind.value !== "community");
  const create = () =>
    kind.value === "community"
      ? createCommunity(account, name.value, channels.value)
      : call("create", { name: name.value, kind: kind.value as RoomKind });
  const direct = () => call("direct", { who: who.value.trim() });
  dialog.show(
    dialog.form("Create", enter(create), field("Name", name), field("Kind", kind), channelsField),
    join,
    dialog.form("Ask for direct messages", enter(direct), field("Account id", who)),
  );
}

export function showInvitation(account: Account, { id: invitation, ...it }: Invitation): void {
  const dialog = new Dialog(it.kind === "direct" ? "Request for direct messages" : "Invitation");
  const answer = (label: string, action: () => Promise<unknown>) =>
    dialog.button(label, () => action().then(() => dialog.close()));
  const wish =
    it.kind === "direct"
      ? " would like to write to you."
      : [" invites you to ", h("bdi", {}, it.room_name)];
  dialog.show(
    h("p", {}, h("bdi", {}, it.from_name), wish),
    copyable("Their account id", it.from),
    h(
      "div",
      "actions",
      answer("Accept", () => account.enter(account.call("accept", { invitation }))),
      answer("Decline", () => account.call("decline", { invitation })),
      answer("Ignore this person", () => account.call("ignore", { who: it.from })),
    ),
  );
}

export function showRoom(account: Account, room: Room): void {
  const dialog = new Dialog(titleOf(room));
  const name = h("input", { required: true, dir: "auto", value: room.name });
  const description = h("textarea", { dir: "auto" }, room.description);
  const open = checkbox(room.open);
  const about = () =>
    Object.entries({ name: name.value, description: description.value, open: open.checked });
  const shown = new Map(about());
  const save = async () => {
    // Somebody else may have changed the other fields since.
    const changed = about().filter(([field, value]) => value !== shown.get(field));
    if (changed.length > 0)
      await account.call("describe", { room: room.id, ...Object.fromEntries(changed) });
    dialog.close();
  };
  const leave = async () => {
    const outbox = account.outbox(room.id);
    const question = outbox.outgoing.length > 0 ? LEAVE_UNSENT : room.role && "Leave this room?";
    if (question && !confirm(question)) return;
    await account.call("leave", { room: room.id });
    outbox.outgoing.forEach(({ unsent }) => outbox.discard(unsent.key));
    dialog.close();
  };
  const goTo = (label: string, show: typeof showMembers) =>
    dialog.button(label, () => {
      dialog.close();
      show(account, room);
    });
  const mayChange = room.role && !account.me?.device?.read_only;
  const isSecret = room.kind === "private" || room.kind === "direct";
  dialog.show(
    h("p", "muted", `${room.community ? COMMUNITY : KINDS[room.kind]}. `, isSecret && TRUST),
    h(
      "div",
      "actions",
      room.role && goTo("Members", room.community ? showCrowd : showMembers),
      room.role && (!isSecret || moderates(room)) && goTo("Invite people", showInvite),
      room.role &&
        (room.community ?? (!isSecret && moderates(room))) &&
        goTo("Channels", showChannels),
      mayChange && !isSecret && moderates(room) && goTo("Moderate", showRules),
      mayChange && room.community && !account.me?.is_admin && goTo("Webhooks", showHooks),
      dialog.button("Leave", leave),
    ),
    mayChange && levelField(dialog, account, room),
    mayChange && account.channel && levelField(dialog, account, room, account.channel),
    room.role === "owner"
      ? dialog.form(
          "Save",
          save,
          field("Name", name),
          field("Description", description),
          check("Show messages from uninvited and revoked nodes", open),
        )
      : h("p", { class: "text", dir: "auto" }, room.description),
  );
}
