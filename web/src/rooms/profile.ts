// The dialogs about the user's own account: its name, its devices, moving it, and sign-up links.

import type { Device, Me } from "../client/rooms.ts";
import { check, checkbox, copyable, Dialog, field, select } from "../page/dialog.ts";
import { h, type Child } from "../page/dom.ts";
import type { Account } from "./account.ts";
import { notifications } from "./notifications.ts";
import { accountId } from "./names.ts";
import { titleOf } from "./settings.ts";

const LIVES: [string, string][] = [
  ["7d", "A week"],
  ["1h", "An hour"],
  ["1d", "A day"],
  ["30d", "A month"],
];

const REPLACE =
  "Another account replaces this one, and you lose its invitations, its requests and its list of " +
  "ignored people. Import all the same?";

export function showProfile(account: Account, me: Me): void {
  const dialog = new Dialog("Your account");
  const name = h("input", { required: true, dir: "auto", value: me.name });
  const closing = (done: Promise<unknown>) => done.then(() => dialog.close());
  const unignore = (who: string) => () => closing(account.call("unignore", { who }));
  dialog.show(
    copyable("Your account id, for those who want to invite you", me.account),
    dialog.form(
      "Save",
      () => closing(account.call("rename", { name: name.value })),
      field("Name", name),
    ),
    h(
      "div",
      "actions",
      dialog.button("Notifications", () => notifications(dialog, account)),
      me.is_admin
        ? dialog.button("Sign-up links", () => signUps(dialog, account))
        : dialog.button("Devices", () => devices(dialog, account, me)),
      dialog.button("Move to another node", () => move(dialog, account)),
    ),
    me.ignored.map((who) =>
      h("div", "actions", accountId(who), dialog.button("Stop ignoring", unignore(who))),
    ),
  );
}

async function devices(dialog: Dialog, account: Account, me: Me, news?: Child): Promise<void> {
  const [name, readOnly] = [h("input", { required: true }), checkbox()];
  const rooms = me.rooms.map((room) => ({ room, box: checkbox() }));
  const life = select([["", "Until it is revoked"], ...LIVES]);
  const add = async () => {
    const chosen = rooms.filter(({ box }) => box.checked).map(({ room }) => room.id);
    const { token } = await account.call("add_device", {
      name: name.value,
      read_only: readOnly.checked,
      rooms: chosen.length > 0 ? chosen : undefined,
      expires_in: life.value || undefined,
    });
    await devices(dialog, account, me, [
      copyable("Open this on the device", `${account.home}#token=${token}&remember`),
      copyable("Its token, which cannot be shown again", token),
    ]);
  };
  const row = ({ name, read_only, rooms, expires_at }: Device) => {
    const until = expires_at && `until ${new Date(expires_at).toLocaleString()}`;
    const notes = [
      name === me.device?.name && "this one",
      read_only && "read-only",
      rooms && "some rooms",
      until,
    ];
    const revoke = async () => {
      if (name === me.device?.name && !confirm("This signs you out here for good. Revoke it?"))
        return;
      await account.call("revoke_device", { name });
      await devices(dialog, account, me);
    };
    const about = h("small", "muted", notes.filter(Boolean).join(", "));
    return h("li", "actions", h("bdi", "sender", name), about, dialog.button("Revoke", revoke));
  };
  dialog.show(
    news,
    h("ul", "people", (await account.call("devices", {})).devices.map(row)),
    dialog.form(
      "Add a device",
      add,
      field("Its name", name),
      field("It lasts", life),
      check("Read-only", readOnly),
      h(
        "details",
        {},
        h("summary", {}, "Only some rooms"),
        rooms.map(({ room, box }) => check(titleOf(room), box)),
      ),
    ),
  );
}

function move(dialog: Dialog, { call }: Account): void {
  const pasted = h("textarea", { required: true });
  const show = async () => {
    const { account } = await call("export", {});
    const warning =
      "Whoever has this text is you, for good. Import it on your new node, which ends the account here, and show it to nobody.";
    dialog.show(h("p", "warn", warning), copyable("Your exported account", account));
  };
  const take = async () => {
    // The node itself refuses to replace an account that is in rooms.
    const { rooms, invitations, ignored } = await call("me", {});
    if (rooms.length === 0 && invitations.length + ignored.length > 0 && !confirm(REPLACE)) return;
    const { warning } = await call("import", { account: pasted.value });
    if (warning) alert(warning);
    dialog.close();
  };
  dialog.show(
    dialog.button("Export", show),
    dialog.form("Import", take, field("An exported account", pasted)),
  );
}

export function signUps(dialog: Dialog, account: Account, roomLink?: string): void {
  const { call } = account;
  const join = h("input", { autocapitalize: "none", value: roomLink });
  const [uses, life] = [
    h("input", { type: "number", min: 1, value: 1, required: true }),
    select(LIVES),
  ];
  const make = async () => {
    const { link } = await call("sign_up_link", {
      uses: uses.valueAsNumber,
      expires_in: life.value,
      join: join.value.trim() || undefined,
    });
    dialog.show(copyable("Sign-up link", account.home + link));
  };
  dialog.show(
    dialog.form(
      "Make a link",
      make,
      field("How many people may use it", uses),
      field("It lasts", life),
      field("A room's link, if they are to land there", join),
    ),
    dialog.button("Close all sign-up links", () =>
      call("close_sign_ups", {}).then(() => dialog.close()),
    ),
  );
}
