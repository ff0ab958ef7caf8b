// The dialogs that set a community up: its founder's key, its channels and its incoming webhooks.

import type { RoomChannel } from "../client/community.ts";
import type { Room } from "../client/rooms.ts";
import { check, checkbox, copyable, Dialog, field, select } from "../page/dialog.ts";
import { button, h, type Child } from "../page/dom.ts";
import type { Account } from "./account.ts";
import { moderates } from "./people.ts";

const FOUNDER =
  "Keep this key away from your everyday devices. It is shown once, and no node stores it. " +
  "If an owner's account is stolen, import it as a new user and join: it outranks everybody.";
const HOOK = "Whoever has this address can post here as you, with Slack's JSON. It is shown once.";

const channelName = (typed: string) =>
  typed.trim().toLowerCase().replace(/^#/, "").replace(/\s+/g, "-");

/** `channels` has names, each after a comma or a `#`. */
export async function createCommunity(account: Account, name: string, channels: string) {
  const names = channels.split(/[,#]/).map(channelName).filter(Boolean);
  const created = await account.call("create_community", { name, channels: names });
  const dialog = new Dialog("The founder's key");
  dialog.question = "The founder's key cannot be shown again. Have you saved it?";
  const done = () => {
    dialog.question = undefined;
    dialog.close();
  };
  dialog.show(
    h("p", {}, FOUNDER),
    copyable("Founder key", created.founder_key),
    button("I have saved it", done, { class: "primary" }),
  );
  return created;
}

const nameInput = (value?: string) =>
  h("input", { required: true, dir: "auto", autocapitalize: "none", value });

export function showChannels(account: Account, room: Room): void {
  const dialog = new Dialog("Channels");
  const { call } = account;
  const mayChange = moderates(room) && !account.me?.device?.read_only;
  const current = async () =>
    (await account.refresh()).rooms.find(({ id }) => id === room.id) ?? room;
  const again = async () => list(await current());

  const edit = (it: RoomChannel) => {
    const name = nameInput(it.name);
    const [announcements, closed] = [checkbox(it.announcements), checkbox(it.closed)];
    // Somebody else may have changed the other fields since.
    const ifNew = <T>(value: T, shown: T) => (value === shown ? undefined : value);
    const save = () =>
      call("set_channel", {
        room: room.id,
        channel: it.id,
        name: ifNew(name.value.trim(), it.name),
        announcements: ifNew(announcements.checked, it.announcements),
        closed: ifNew(closed.checked, it.closed),
      }).then(again);
    const flags = [check("Only moderators write", announcements), check("Closed", closed)];
    dialog.show(dialog.form("Save", save, field("Name", name), flags));
  };

  const row = (it: RoomChannel) => {
    const open = () => {
      dialog.close();
      account.open(room.id, { channel: it.id });
    };
    const note = it.closed ? "closed" : it.announcements ? "announcements" : "";
    return h(
      "li",
      "actions",
      button(h("bdi", "sender", `#${it.name}`), open, { class: "quiet name" }),
      h("small", "muted", note),
      mayChange && button("Edit", () => edit(it), { "aria-label": `Edit #${it.name}` }),
    );
  };

  const list = ({ community }: Room) => {
    const [name, announcements] = [nameInput(), checkbox()];
    const add = async () => {
      const fields = { name: channelName(name.value), announcements: announcements.checked };
      // The node takes a name that it has for a retry, and succeeds.
      const known = (await current()).community?.channels.map((it) => it.name) ?? ["general"];
      if (known.includes(fields.name)) throw new Error("another channel has that name");
      await call("add_channel", { room: room.id, ...fields }).then(again);
    };
    dialog.show(
      community
        ? h("ul", "people", community.channels.map(row))
        : h("p", "muted", "A channel makes this room a community. Its messages stay, in #general."),
      mayChange &&
        dialog.form(
          "Add a channel",
          add,
          field("Its name", name),
          check("Only moderators write", announcements),
        ),
    );
  };
  list(room);
}

export function showHooks(account: Account, room: Room): void {
  const { call, channel: open } = account;
  const dialog = new Dialog("Incoming webhooks");
  const list = async (news?: Child) => {
    const name = h("input", { required: true, dir: "auto" });
    const channel = select(room.community?.channels.map((it) => [it.id, `#${it.name}`]) ?? []);
    if (open) channel.value = open.id;
    const add = async () => {
      const fields = { room: room.id, name: name.value, channel: channel.value };
      const { path } = await call("add_hook", fields);
      const address = [
        copyable("Its address", new URL(`.${path}`, account.home).href),
        h("small", "muted", HOOK),
      ];
      dialog.show(address);
      await list(address);
    };
    const { devices } = await call("devices", {});
    const row = ({ name }: { name: string }) =>
      h(
        "li",
        "actions",
        h("bdi", "sender", name),
        dialog.button("Revoke", () => call("revoke_device", { name }).then(() => list())),
      );
    dialog.show(
      news,
      h("p", "muted", "A webhook counts as one of your devices. These have only this room."),
      h("ul", "people", devices.filter((it) => it.rooms?.join() === room.id).map(row)),
      dialog.form("Add a webhook", add, field("Its name", name), field("Channel", channel)),
    );
  };
  void dialog.run(() => list());
}
