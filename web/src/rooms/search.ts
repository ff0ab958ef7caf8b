// The dialog that searches the account's rooms, and opens links to messages.

import { dateAndTime } from "../chat/rows.ts";
import { textOf } from "../chat/text.ts";
import type { Found, RoomMessage, Search, Updates } from "../client/rooms.ts";
import { check, checkbox, Dialog, field } from "../page/dialog.ts";
import { button, h, render } from "../page/dom.ts";
import type { Account } from "./account.ts";
import { idIfAlike, noteNames } from "./names.ts";
import { channelOf } from "./place.ts";
import { viaLabel } from "./rows.ts";
import { titleOf } from "./settings.ts";

const PAGE = 20;

export function showSearch(account: Account): void {
  const dialog = new Dialog("Search");
  const { current, channel: here } = account;
  const words = h("input", { type: "search", autofocus: true, dir: "auto" });
  const [isHere, isInChannel, isForMe] = [checkbox(), checkbox(), checkbox()];
  const results = h("div", { class: "results", role: "region", "aria-label": "Results" });
  let found: Found | undefined;
  let query: Search = {};

  const result = (message: RoomMessage) => {
    const room = account.me?.rooms.find(({ id }) => id === message.room);
    const channel = room && channelOf(room, message.channel);
    const open = () => {
      dialog.close();
      account.open(message.room, { channel: message.channel, message: message.id });
    };
    const place = [
      h("bdi", "room-name", room && titleOf(room), channel && ` #${channel.name}`),
      dateAndTime.format(new Date(message.sent_at)),
    ];
    return (
      room?.role &&
      h(
        "article",
        { "data-key": message.id },
        button(place, open, { class: "quiet" }),
        h(
          "p",
          "actions",
          h("bdi", "sender", message.name),
          idIfAlike(message),
          viaLabel(message.via),
        ),
        message.file && !message.folded && h("bdi", "file-name", message.file.name),
        message.folded ? h("p", "muted", "A hidden message") : textOf(message.text ?? "", message),
      )
    );
  };
  const draw = () =>
    render(
      results,
      found?.complete === false && h("p", "warn", "The node is behind in some of these rooms."),
      found?.messages.length === 0 && h("p", "muted", "Nothing was found."),
      found?.messages.map(result),
      !!found?.older && dialog.button("More", () => load(found)),
    );
  const load = async (before?: Found) => {
    const next = await account.call("search", { ...query, before: before?.older ?? undefined });
    noteNames(next.messages);
    found = { ...next, messages: [...(before?.messages ?? []), ...next.messages] };
    draw();
  };
  const search = async () => {
    if (account.openLink(words.value.trim())) return dialog.close();
    const channel = isInChannel.checked ? here?.id : undefined;
    const room = isHere.checked || channel ? current?.id : undefined;
    query = { text: words.value, room, channel, mentions: isForMe.checked, limit: PAGE };
    found = undefined;
    draw();
    await load();
  };
  // What is deleted or edited meanwhile must not stay on the screen.
  account.onUpdates = ({ deleted, edited }: Updates) => {
    if (!found || !results.isConnected) return;
    const stays = ({ id }: RoomMessage) => !deleted.some((it) => it.id === id);
    const latest = (message: RoomMessage) => edited.find(({ id }) => id === message.id) ?? message;
    found.messages = found.messages.filter(stays).map(latest);
    draw();
  };
  dialog.show(
    dialog.form(
      "Search",
      search,
      field("Words, or a link to a message", words),
      current?.role && check("Only in this room", isHere),
      current?.role && here && check(`Only in #${here.name}`, isInChannel),
      check("Only those that mention me", isForMe),
    ),
    results,
  );
}
