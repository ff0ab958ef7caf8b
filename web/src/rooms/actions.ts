// What can be done to a message: reacting, replying, linking, editing and deleting.

import { textOf } from "../chat/text.ts";
import type { Room, RoomMessage } from "../client/rooms.ts";
import { copyable, Dialog, field } from "../page/dialog.ts";
import { button, h } from "../page/dom.ts";
import { sentence } from "../page/format.ts";
import type { Account } from "./account.ts";
import { moderates } from "./people.ts";

const USUAL_EMOJI = ["👍", "❤️", "😂", "🎉", "👀", "🙏"];

export function showActions(account: Account, room: Room, message: RoomMessage): void {
  const dialog = new Dialog(`Message from ${message.name}`);
  const target = { room: room.id, message: message.id };
  const [isMine, mayWrite] = [message.account === account.me?.account, account.mayWrite(room)];
  const mayDelete = (isMine || moderates(room)) && !account.me?.device?.read_only;
  const closing = (done: Promise<unknown>) => done.then(() => dialog.close());
  const other = h("input", {
    required: true,
    autocapitalize: "none",
    placeholder: "🌱 or seedling",
  });
  const reply = () => {
    dialog.close();
    if (message.thread)
      account.open(room.id, { channel: message.channel, thread: message.thread.id });
    account.replyTo = message.id;
    account.changed();
  };
  const thread = () => {
    dialog.close();
    account.open(room.id, { channel: message.channel, thread: message.thread?.id ?? message.id });
  };
  const report = async () => {
    await account.call("report", target);
    dialog.show(h("p", { role: "status" }, "The moderators have your report."));
  };
  const edit = () => {
    const text = h(
      "textarea",
      { required: true, autofocus: true, dir: "auto", rows: 5, "aria-label": "Its text" },
      message.text,
    );
    const save = () => {
      if (!text.value.trim() && !message.file)
        throw new Error("a message needs text; to take it back, delete it");
      return closing(account.call("edit", { ...target, text: text.value }));
    };
    dialog.show(dialog.form("Save", save, field("Its text", text)));
  };
  const remove = () =>
    dialog.show(
      h("p", {}, "Delete this message for everybody?"),
      textOf(message.file?.name ?? message.text ?? "", dialog),
      dialog.form("Delete", () => closing(account.call("delete", target))),
    );
  const link = () =>
    dialog.show(
      copyable("Link", `${account.home}#message=${room.id}.${message.id}`),
      h(
        "small",
        "muted",
        "It works for the room's members. Those on other nodes paste it into “Search”.",
      ),
    );
  const emoji = (it: string) => dialog.button(it, () => closing(toggle(account, message, it)));
  dialog.show(
    mayWrite && h("div", "actions emoji", USUAL_EMOJI.map(emoji)),
    h(
      "div",
      "actions",
      account.mayPost(room) && button("Reply", reply),
      room.community && !account.timeline?.place.thread && button("Thread", thread),
      mayWrite && isMine && message.text !== null && button("Edit", edit),
      button("Link", link),
      mayDelete && button("Delete", remove),
      room.community && !mayDelete && mayWrite && dialog.button("Report", report),
    ),
    mayWrite &&
      dialog.form(
        "React",
        () => closing(account.call("react", { ...target, emoji: other.value.trim() })),
        field("Another emoji", other),
      ),
  );
}

/** Adds the account's reaction, or takes it back. */
export function react(account: Account, message: RoomMessage, emoji: string): void {
  toggle(account, message, emoji).catch((error: unknown) => {
    new Dialog("The reaction is unconfirmed", h("p", "bad", sentence(error)));
  });
}

function toggle({ call }: Account, { room, id, reactions }: RoomMessage, emoji: string) {
  const isOn = reactions.some((it) => it.emoji === emoji && it.mine);
  return call(isOn ? "unreact" : "react", { room, message: id, emoji });
}
