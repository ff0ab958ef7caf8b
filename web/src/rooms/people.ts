// The dialogs about a room's people: its members, what can be done to one, and inviting more.

import { avatar } from "../chat/rows.ts";
import type { Person, Role, Room } from "../client/rooms.ts";
import { check, checkbox, copyable, Dialog, field } from "../page/dialog.ts";
import { button, h, render } from "../page/dom.ts";
import { HOME } from "../page/session.ts";
import type { Account } from "./account.ts";
import { idIfAlike, noteNames } from "./names.ts";

const ROLES: Role[] = ["member", "moderator", "owner"];

export const moderates = ({ role }: Room) => role === "owner" || role === "moderator";

export const idInput = () =>
  h("input", { required: true, autofocus: true, autocapitalize: "none" });

export function showMembers(account: Account, room: Room): void {
  const dialog = new Dialog("Members");
  const row = (person: Person) => {
    const name = h("bdi", "sender", person.name ?? "Not joined");
    const label = [
      avatar(person.name ?? "?", person.account),
      name,
      idIfAlike(person),
      h("span", "muted", person.role ?? "banned"),
    ];
    const open = () => {
      dialog.close();
      showPerson(account, room, person);
    };
    return h("li", {}, button(label, open));
  };
  void dialog.run(async () => {
    const people = await allPeople(account, room.id);
    people.sort((a, b) => (a.name ?? "").localeCompare(b.name ?? ""));
    dialog.show(h("ul", "people", people.map(row)));
  });
}

export async function allPeople(account: Account, room: string, after?: string): Promise<Person[]> {
  const { members, next } = await account.call("members", { room, after });
  noteNames(members);
  return next ? members.concat(await allPeople(account, room, next)) : members;
}

/** `role` is unset for somebody who is known only by a message. */
export function showPerson(
  account: Account,
  room: Room,
  { account: who, name, role }: Pick<Person, "account" | "name"> & Partial<Person>,
): void {
  const dialog = new Dialog(name ?? "Not joined");
  offerActions(dialog, account, room, who, role);
  if (role !== undefined || !moderates(room)) return;
  const isBanned = (it: Person) => it.account === who && it.role === null;
  allPeople(account, room.id).then(
    (people) => people.some(isBanned) && offerActions(dialog, account, room, who, null),
    () => undefined,
  );
}

function offerActions(
  dialog: Dialog,
  account: Account,
  room: Room,
  who: string,
  role?: Role | null,
): void {
  const { call, me } = account;
  const [target, isMe] = [{ room: room.id, who }, who === me?.account];
  const closing = (action: () => Promise<unknown>) => () => action().then(() => dialog.close());
  const act = (label: string, action: () => Promise<unknown>) =>
    dialog.button(label, closing(action));
  const [ban, purge, undo] = [checkbox(), checkbox(), checkbox()];
  const remove = () =>
    call("remove", { ...target, ban: ban.checked, purge: purge.checked, undo: undo.checked });
  const purgeAll = async () => confirm("Delete all their messages here?") && call("purge", target);
  const roles = room.role === "owner" && role !== null ? ROLES.filter((it) => it !== role) : [];
  dialog.show(
    copyable("Account id", who),
    h(
      "div",
      "actions",
      !isMe &&
        room.kind !== "direct" &&
        act("Message", () => account.enter(call("direct", { who }))),
      !isMe &&
        (me?.ignored.includes(who)
          ? act("Stop ignoring", () => call("unignore", { who }))
          : act("Ignore", () => call("ignore", { who }))),
      roles.map((role) => act(`Make ${role}`, () => call("set_role", { ...target, role }))),
      (isMe || moderates(room)) && act("Delete all messages", purgeAll),
      moderates(room) && role === null && act("Unban", () => call("unban", target)),
    ),
    moderates(room) &&
      !isMe &&
      role !== null &&
      dialog.form(
        "Remove from the room",
        closing(remove),
        check("Ban them", ban),
        check("Delete their messages", purge),
        role !== "member" &&
          room.role === "owner" &&
          check("Undo all they did as a moderator", undo),
        room.kind === "private" && h("small", "muted", "This also closes the room's links."),
      ),
  );
}

export function showInvite({ call }: Account, { id: room, kind }: Room): void {
  const dialog = new Dialog("Invite people");
  const [who, undo, result] = [idInput(), checkbox(), h("div", { role: "status" })];
  const invite = async () => {
    await call("invite", { room, who: who.value.trim() });
    who.value = "";
    render(result, "Invited.");
  };
  const makeLink = async () => {
    const { link } = await call("link", { room });
    const hint = "People on other nodes paste it into “Add a room” there.";
    result.replaceChildren(
      copyable("Link", `${HOME.href}#join=${link}`),
      h("small", "muted", hint),
    );
  };
  const close = async () => {
    await call("close_links", { room, undo: undo.checked });
    render(result, "The links are closed.");
  };
  dialog.show(
    dialog.form("Invite", invite, field("Account id", who)),
    dialog.button("Make a link", makeLink),
    result,
    kind === "private" &&
      dialog.form("Close all links", close, check("Put out all who came by them", undo)),
  );
}
