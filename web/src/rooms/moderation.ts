// The dialogs with which a community is kept in order: its rules, its members and their reports.

import { textOf } from "../chat/text.ts";
import type { Entry, Report } from "../client/community.ts";
import type { Person, Room } from "../client/rooms.ts";
import { check, checkbox, Dialog, field, select, showWarning } from "../page/dialog.ts";
import { h, render } from "../page/dom.ts";
import { count, sentence } from "../page/format.ts";
import type { Account } from "./account.ts";
import { idIfAlike, noteNames } from "./names.ts";
import { moderates, personButton } from "./people.ts";
import { viaLabel } from "./rows.ts";

const ENTRIES: [Entry, string][] = [
  ["open", "Anybody with the link"],
  ["approval", "Newcomers write once they are approved"],
  ["closed", "Nobody new: the link is closed"],
];
const SLOW_SECONDS = [0, 5, 30, 120, 600, 3600];
/** As many as one call approves or bans. */
const PAGE = 500;
const WAVE =
  "All who joined in the last hour, or join from now on, then need approval, and what they have sent is hidden. It stops no earlier member: ban those, or set slow mode.";

const APPROVES =
  "All who have joined so far are then approved, flooders too, and only a ban or a timeout silences them. Against a flood, use “Stop a spam wave”.";
const UNFOLDS =
  "All who wait for approval can then write, and their hidden messages are shown. Ban any spammers first.";

export function showRules(account: Account, room: Room): void {
  const dialog = new Dialog("Moderate");
  const { entry: was = "open", slow_mode = 0, max_mentions = 0 } = room.community ?? {};
  const seconds = [...new Set([...SLOW_SECONDS, slow_mode])].sort((a, b) => a - b);
  const slow = select(seconds.map((it) => [`${it}s`, it ? `One message in ${it} s` : "Off"]));
  const entry = select(ENTRIES);
  const mentions = h("input", {
    type: "number",
    min: 0,
    max: 50,
    required: true,
    value: max_mentions,
  });
  [entry.value, slow.value] = [was, `${slow_mode}s`];
  const effect = h("p", { class: "warn", role: "status" });
  entry.onchange = () => {
    const [wasOpen, isOpen] = [was === "open", entry.value === "open"];
    render(effect, wasOpen !== isOpen && (isOpen ? UNFOLDS : APPROVES));
  };
  const save = async () => {
    // Somebody else may have changed the other rules since.
    const rules = {
      entry: entry.value === was ? undefined : (entry.value as Entry),
      slow_mode: slow.value === `${slow_mode}s` ? undefined : slow.value,
      max_mentions: mentions.valueAsNumber === max_mentions ? undefined : mentions.valueAsNumber,
    };
    if (Object.values(rules).some((it) => it !== undefined))
      showWarning(await account.call("set_rules", { room: room.id, ...rules }));
    dialog.close();
  };
  const showWaiting = () => {
    dialog.close();
    showCrowd(account, room, { waiting: true });
  };
  const stopWave = async () => {
    const done = await account.call("set_rules", {
      room: room.id,
      entry: "approval",
      recent: "1h",
    });
    showWaiting();
    showWarning(done);
  };
  dialog.show(
    was === "open"
      ? dialog.form("Stop a spam wave", stopWave, h("p", "muted", WAVE))
      : dialog.button("See who is waiting", showWaiting),
    dialog.form(
      "Save",
      save,
      field("Who may come in", entry),
      effect,
      field("Slow mode", slow),
      field("Most mentions in a message, or 0 for no limit", mentions),
    ),
  );
}

/** A community's members, who may be too many to load. */
export function showCrowd(account: Account, room: Room, { waiting = false } = {}): void {
  const dialog = new Dialog("Members");
  const { call } = account;
  const mayChange = moderates(room) && !account.me?.device?.read_only;
  const text = h("input", { type: "search", dir: "auto", autofocus: true });
  const [onlyWaiting, all, results] = [checkbox(waiting), checkbox(), h("div", "results")];
  let boxes = new Map<string, HTMLInputElement>();
  let searches = 0;

  const row = (person: Person) => {
    const box = h("input", { type: "checkbox", "aria-label": `Select ${person.name ?? ""}` });
    const isChoice = mayChange && person.role === "member";
    if (isChoice) boxes.set(person.account, box);
    return h("li", "pick", isChoice && box, personButton(dialog, account, room, person));
  };
  const load = async (after?: string) => {
    const search = ++searches;
    const query = {
      text: text.value.trim() || undefined,
      waiting: onlyWaiting.checked || undefined,
    };
    const { members, next } = await call("members", {
      room: room.id,
      ...query,
      after,
      limit: PAGE,
    });
    if (search !== searches) return;
    noteNames(members);
    members.sort((a, b) => (a.name ?? "").localeCompare(b.name ?? ""));
    [boxes, all.checked] = [new Map<string, HTMLInputElement>(), false];
    results.replaceChildren(
      members.length > 0 ? h("ul", "people", members.map(row)) : h("p", "muted", "Nobody."),
    );
    if (next) results.append(dialog.button("Next page", () => load(next)));
  };
  const search = () =>
    void load().catch((error: unknown) => render(results, h("p", "bad", sentence(error))));
  const forChosen = (name: "approve" | "ban") => async () => {
    const who = [...boxes].filter(([, box]) => box.checked).map(([account]) => account);
    if (who.length === 0) throw new Error("select somebody first");
    const question = `Ban ${count(who.length)} and delete all their messages?`;
    if (name === "ban" && !confirm(question)) return;
    await call(name, { room: room.id, who });
    await load();
  };
  text.oninput = onlyWaiting.onchange = search;
  all.onchange = () => boxes.forEach((box) => (box.checked = all.checked));
  dialog.show(
    field("Name, or the start of an id", text),
    mayChange && [
      check("Only those who wait for approval", onlyWaiting),
      h(
        "div",
        "actions",
        check("Select all", all),
        dialog.button("Approve", forChosen("approve")),
        dialog.button("Ban and purge", forChosen("ban")),
      ),
    ],
    results,
  );
  search();
}

export function showReports(account: Account, { id: room }: Room): void {
  const dialog = new Dialog("Reports");
  const { call } = account;
  const row = ({ message, by }: Report) => {
    const target = { room, message: message.id };
    const act = (label: string, action: () => Promise<unknown>) =>
      dialog.button(label, () => action().then(() => load()));
    const open = () => {
      dialog.close();
      account.open(room, { channel: message.channel, message: message.id });
    };
    const ban = async () =>
      confirm("Ban them, and delete all their messages?") &&
      call("ban", { room, who: [message.account] });
    const note = h("small", "muted", `reported by ${count(by.length)}`);
    const article = h(
      "article",
      {},
      h(
        "p",
        "actions",
        h("bdi", "sender", message.name),
        idIfAlike(message),
        viaLabel(message.via),
        note,
      ),
      message.file && h("bdi", "file-name", message.file.name),
      textOf(message.text ?? "", message),
      h(
        "p",
        "actions",
        dialog.button("Open", open),
        act("Dismiss", () => call("dismiss", target)),
        act("Delete", () => call("delete", target)),
        act("Ban and purge", ban),
      ),
    );
    account.watch(message, dialog.closed, () => article.remove());
    return article;
  };
  const load = async (before?: number) => {
    const { reports, older } = await call("reports", { room, before });
    noteNames(reports.map(({ message }) => message));
    dialog.show(
      reports.length > 0 ? h("div", "results", reports.map(row)) : "No report is open.",
      older !== undefined && dialog.button("Older reports", () => load(older)),
    );
  };
  void dialog.run(() => load());
}
