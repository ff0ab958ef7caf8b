// The dialogs about a room's people: its members, what can be done to one, and inviting more.

import { avatar } from "../chat/rows.ts";
import type { Person, Role, Room } from "../client/rooms.ts";
import { check, checkbox, copyable, Dialog, field, select, showWarning } from "../page/dialog.ts";
import { button, h, render } from "../page/dom.ts";
import type { Account } from "./account.ts";
import { idIfAlike, noteNames } from "./names.ts";
import { signUps } from "./profile.ts";
import { roleLabel } from "./roles.ts";

const ROLES: Role[] = ["member", "moderator", "owner"];

const TIMEOUTS: [string, string][] = [
  ["10m", "Ten minutes"],
  ["1h", "An hour"],
  ["1d", "A day"],
  ["7d", "A week"],
];

/** `role` is unset for somebody who is known only by a message. */
type Somebody = Pick<Person, "account" | "name"> & Partial<Person>;

export const moderates = ({ role }: Room) => role === "owner" || role === "moderator";

export const idInput = () =>
  h("input", { required: true, autofocus: true, autocapitalize: "none" });

/** It leads from `dialog` to that person. */
export function personButton(dialog: Dialog, account: Account, room: Room, person: Person) {
  const isFounder = person.account === room.community?.founder;
  const name = person.name ?? (isFounder ? "The founder's key" : "Not joined");
  const state = person.waiting ? "waiting" : person.timed_out_until && "timed out";
  const label = [
    avatar(name, person.account),
    h("bdi", "sender", name),
    idIfAlike(person),
    h("span", "muted", person.role ? (state ?? person.role) : "banned"),
  ];
  return button(label, () => {
    dialog.close();
    showPerson(account, room, person);
  });
}

export function showMembers(account: Account, room: Room): void {
  const dialog = new Dialog("Members");
  const row = (person: Person) => h("li", {}, personButton(dialog, account, room, person));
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

export function showPerson(account: Account, room: Room, person: Somebody): void {
  const dialog = new Dialog(person.name ?? "Not joined");
  offerActions(dialog, account, room, person);
  if (person.role !== undefined || !moderates(room)) return;
  const everybody = room.community
    ? account.call("members", { room: room.id, text: person.account }).then((it) => it.members)
    : allPeople(account, room.id);
  everybody.then(
    (people) => {
      const found = people.find((it) => it.account === person.account);
      // Only what would differ is drawn again, since the moderator may have ticked a box.
      if (found && (found.role === null || found.waiting || found.timed_out_until))
        offerActions(dialog, account, room, found);
    },
    () => undefined,
  );
}

function offerActions(
  dialog: Dialog,
  account: Account,
  room: Room,
  { account: who, role, waiting, timed_out_until }: Somebody,
): void {
  const { call, me } = account;
  const [target, isMe] = [{ room: room.id, who }, who === me?.account];
  const closing = (action: () => Promise<unknown>) => () => action().then(() => dialog.close());
  const act = (label: string, action: () => Promise<unknown>) =>
    dialog.button(label, closing(action));
  const [ban, purge, undo] = [checkbox(), checkbox(), checkbox()];
  const remove = () =>
    call("remove", { ...target, ban: ban.checked, purge: purge.checked, undo: undo.checked }).then(
      showWarning,
    );
  const purgeAll = async () => confirm("Delete all their messages here?") && call("purge", target);
  const roles = room.role === "owner" && role !== null ? ROLES.filter((it) => it !== role) : [];
  const duration = select(TIMEOUTS);
  const timeOut = (duration: string) => call("time_out", { ...target, duration });
  const mayTimeOut = room.community && moderates(room) && !isMe && role !== null;
  dialog.show(
    roleLabel(account.roles.of(room, who)),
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
      moderates(room) &&
        waiting &&
        act("Approve", () => call("approve", { ...target, who: [who] })),
      mayTimeOut && timed_out_until && act("End the timeout", () => timeOut("0s")),
    ),
    mayTimeOut &&
      dialog.form(
        "Time out",
        closing(() => timeOut(duration.value)),
        field("For", duration),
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

export function showInvite(account: Account, { id: room, kind }: Room): void {
  const { call, me } = account;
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
      copyable("Link", `${account.home}#join=${link}`),
      h("small", "muted", hint),
    );
  };
  const withSignUp = async () => signUps(dialog, account, (await call("link", { room })).link);
  const close = async () => {
    await call("close_links", { room, undo: undo.checked });
    render(result, "The links are closed.");
  };
  dialog.show(
    dialog.form("Invite", invite, field("Account id", who)),
    dialog.button("Make a link", makeLink),
    me?.is_admin && dialog.button("Make a link that also signs people up", withSignUp),
    result,
    kind === "private" &&
      dialog.form("Close all links", close, check("Put out all who came by them", undo)),
  );
}
