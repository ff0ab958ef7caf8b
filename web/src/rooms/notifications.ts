// The dialog for notifications on this device and by webhooks, and a room's level.

import type { RoomChannel } from "../client/community.ts";
import type { Level, NotificationSubscription, Room } from "../client/rooms.ts";
import { check, checkbox, copyable, field, select, type Dialog } from "../page/dialog.ts";
import { h, type Child } from "../page/dom.ts";
import { CAN_PUSH, currentPush, endPush, startPush } from "../page/push.ts";
import { HOME } from "../page/session.ts";
import type { Account } from "./account.ts";

const LEVELS: [Level, string][] = [
  ["all", "All messages"],
  ["mentions", "Mentions and replies"],
  ["none", "Nothing"],
];
const WHAT =
  "Direct messages, mentions and invitations notify you. Each room can have its own level.";
const NO_PUSH =
  "This browser gets no notifications here. It needs HTTPS, and an iPhone needs this page on its home screen.";
const NOT_ALLOWED = "this browser does not allow notifications; change that in its site settings";

export function levelField(
  dialog: Dialog,
  { call }: Account,
  room: Room,
  channel?: RoomChannel,
): Element {
  const choice = select(LEVELS);
  let saved: string = (choice.value = (channel ?? room).notify);
  const save = async () => {
    const level = choice.value as Level;
    try {
      await call("notify", { room: room.id, channel: channel?.id, level });
      saved = level;
    } catch (error) {
      // A level that the network lacks so far holds on the node all the same.
      const now = (await call("me", {})).rooms.find(({ id }) => id === room.id);
      const own = channel ? now?.community?.channels.find(({ id }) => id === channel.id) : now;
      saved = own?.notify ?? saved;
      throw error;
    }
  };
  choice.onchange = () => dialog.run(save).then(() => (choice.value = saved));
  return field(channel ? `In #${channel.name}, notify me of` : "Notify me of", choice);
}

/** The account's subscriptions, and this browser's among them. */
async function list({ call }: Account) {
  const endpoint = (await currentPush())?.endpoint;
  const { subscriptions } = await call("subscriptions", {});
  return { subscriptions, own: subscriptions.find(({ url }) => url === endpoint) };
}

async function turnOn({ call }: Account): Promise<void> {
  // Safari asks only straight after a click.
  if ((await Notification.requestPermission()) !== "granted") throw new Error(NOT_ALLOWED);
  const push = await startPush((await call("push_key", {})).key);
  const { p256dh = "", auth = "" } = push.toJSON().keys ?? {};
  await call("add_push", { endpoint: push.endpoint, p256dh, auth, site: HOME.origin });
}

/** Has the node forget this browser. Otherwise it learns of the end from the push service. */
export async function removePush(account: Account): Promise<void> {
  const own = (await currentPush()) && (await list(account)).own;
  if (own) await account.call("remove_subscription", { id: own.id });
}

export async function notifications(dialog: Dialog, account: Account, news?: Child): Promise<void> {
  const { subscriptions, own } = await list(account);
  const again = (news?: Child) => notifications(dialog, account, news);
  const [isOn, url] = [checkbox(!!own), h("input", { type: "url", required: true })];
  const flip = () => (own ? removePush(account).then(endPush) : turnOn(account));
  isOn.role = "switch";
  isOn.onclick = (event) => {
    event.preventDefault();
    void dialog.run(() => flip().then(() => again()));
  };
  const add = async () => {
    const { secret } = await account.call("add_webhook", { url: url.value });
    await again(copyable("The secret that signs this webhook", secret));
  };
  const row = ({ id, kind, url, device, problem }: NotificationSubscription) => {
    const notes = [kind, id === own?.id ? "this device" : device, problem];
    const remove = () => account.call("remove_subscription", { id }).then(() => again());
    return h(
      "li",
      "actions",
      h("bdi", "sender", new URL(url).host),
      h("small", problem ? "bad" : "muted", notes.filter(Boolean).join(", ")),
      dialog.button("Remove", remove),
    );
  };
  dialog.show(
    h("p", "muted", WHAT),
    CAN_PUSH ? check("Notify me on this device", isOn) : h("p", "warn", NO_PUSH),
    news,
    h("ul", "people", subscriptions.map(row)),
    dialog.form("Add a webhook", add, field("Webhook URL", url)),
  );
}
