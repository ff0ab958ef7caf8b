// Where a message to a room is typed, with what it answers and whom it might mention.

import { dateAndTime } from "../chat/rows.ts";
import { sendButton } from "../chat/topic-pane.ts";
import type { RoomChannel } from "../client/community.ts";
import type { Person, Room } from "../client/rooms.ts";
import { button, checkLength, h, render, submitted } from "../page/dom.ts";
import { icon } from "../page/icons.ts";
import type { Account } from "./account.ts";
import { idIfAlike, noteNames } from "./names.ts";
import { allPeople, moderates } from "./people.ts";
import { keyOf, type Place } from "./place.ts";
import { quote } from "./rows.ts";
import { titleOf } from "./settings.ts";

const MAX_TEXT = 60_000;
const MAX_SUGGESTED = 4;
const MAX_FOUND = 100;
const LONGEST_TIMER_MS = 2 ** 31 - 1;
/** A mention that is being typed, before the caret. */
const BEGUN = /(?<![a-z0-9/])@[\p{XID_Continue}]*$/iu;
const EVERYBODY: Person = { account: "", name: "Everybody here", mention: "@room", role: null };

/** What holds a member back in a community, if anything. */
function ruleFor(room: Room, channel?: RoomChannel): string | undefined {
  const { waiting, timed_out_until, slow_mode } = room.community ?? {};
  const until = new Date(timed_out_until ?? 0);
  if (channel?.closed) return "This channel is closed.";
  if (moderates(room)) return;
  if (waiting) return "You can read along, and write once a moderator has approved you.";
  if (channel?.announcements) return "Only moderators write in this channel.";
  if (+until > Date.now()) return `You are timed out until ${dateAndTime.format(until)}.`;
  if (slow_mode) return `Slow mode: one message in ${slow_mode} s.`;
}

export class Composer {
  private readonly uploads = h("div", "uploads");
  private readonly above = h("div", "above");
  private readonly input = h("textarea", {
    rows: 1,
    dir: "auto",
    "aria-label": "Message",
    onkeydown: (event) => this.press(event),
    oninput: () => this.type(),
  });
  private readonly picker = h("input", { type: "file", multiple: true, hidden: true });
  private readonly rule = h("p", "rule muted");
  private readonly writing = h(
    "div",
    {},
    this.above,
    h(
      "form",
      { class: "composer", novalidate: true, onsubmit: submitted(() => this.send()) },
      this.picker,
      button(icon("plus"), () => this.picker.click(), {
        class: "quiet",
        "aria-label": "Attach a file",
        title: "Attach a file",
      }),
      this.input,
      sendButton(),
    ),
  );
  readonly element = h("div", {}, this.rule, this.uploads, this.writing);
  private room?: Room;
  private place?: Place;
  private replyTo?: string;
  /** The room's members, while a mention is being typed. */
  private people?: Person[];
  private timeoutEnd?: ReturnType<typeof setTimeout>;

  constructor(private readonly account: Account) {
    this.picker.onchange = () => {
      this.attach(this.picker.files);
      this.picker.value = "";
    };
    // A word processor copies a picture of its text too.
    this.input.onpaste = ({ clipboardData }) => {
      if (!clipboardData?.getData("text/plain")) this.attach(clipboardData?.files);
    };
  }

  attach(files?: FileList | null): void {
    const { account, room, place } = this;
    if (!room || !place || !files?.length || !account.mayPost(room)) return;
    for (const file of files) account.uploads.add(place, file, account.replyTo);
    // A draft is still a reply.
    if (!this.input.value.trim()) this.stopReplying();
    account.toNewest();
  }

  show(room: Room, place: Place): void {
    const { account, input } = this;
    this.writing.hidden = !account.mayPost(room);
    render(this.rule, room.role && ruleFor(room, account.channel));
    // No update tells that a timeout has run out.
    clearTimeout(this.timeoutEnd);
    const left = +new Date(room.community?.timed_out_until ?? 0) - Date.now();
    if (left > 0) this.timeoutEnd = setTimeout(account.changed, Math.min(left, LONGEST_TIMER_MS));
    const isOpening = !this.place || keyOf(this.place) !== keyOf(place);
    if (isOpening) [input.value, this.people] = [account.saved.draftIn(keyOf(place)), undefined];
    const wantsFocus = isOpening || (account.replyTo && account.replyTo !== this.replyTo);
    if (wantsFocus && !document.querySelector("dialog[open]")) input.focus();
    [this.room, this.place, this.replyTo] = [room, place, account.replyTo];
    const name = account.channel ? `#${account.channel.name}` : titleOf(room);
    input.placeholder = place.thread ? "Reply in the thread" : `Message ${name}`;

    const parent = account.timeline?.messages.find(({ id }) => id === account.replyTo);
    const cancel = button("Cancel", () => this.stopReplying(), { class: "quiet" });
    const suggest = (it: Person) =>
      button([h("bdi", "sender", it.name), idIfAlike(it)], () => this.complete(it));
    const suggested = this.suggested();
    render(this.uploads, account.uploads.rows(room.id));
    render(
      this.above,
      account.replyTo &&
        h(
          "p",
          "replying",
          "Replying to",
          parent && quote({ ...parent, text: parent.file?.name ?? parent.text }),
          cancel,
        ),
      suggested.length > 0 &&
        h("p", { class: "actions", role: "group", "aria-label": "People" }, suggested.map(suggest)),
    );
  }

  hide(): void {
    [this.room, this.place] = [undefined, undefined];
  }

  private get begun(): string | undefined {
    return BEGUN.exec(this.input.value.slice(0, this.input.selectionStart).slice(-100))?.[0];
  }

  /** Whether the caret is in a block of code that is still open. */
  private get isInCode(): boolean {
    const fences = this.input.value.slice(0, this.input.selectionStart).split("```").length - 1;
    return fences % 2 === 1 && /^```/m.test(this.input.value);
  }

  private suggested(): Person[] {
    const begun = this.begun?.toLowerCase();
    const fits = ({ mention, account }: Person) =>
      !!begun && mention?.toLowerCase().startsWith(begun) && account !== this.account.me?.account;
    const { room } = this;
    const everybody = room?.community && moderates(room) ? [EVERYBODY] : [];
    return [...(this.people ?? []), ...everybody].filter(fits).slice(0, MAX_SUGGESTED);
  }

  private complete({ mention }: Person): void {
    const caret = this.input.selectionStart;
    this.input.setRangeText(`${mention} `, caret - (this.begun?.length ?? 0), caret, "end");
    this.input.focus();
    this.type();
  }

  private type(): void {
    const { account, room, place, input } = this;
    if (!room || !place) return;
    account.saved.setDraftIn(keyOf(place), input.value);
    if (input.value && room.kind === "private") account.outbox(room.id).type();
    if (this.people || this.begun || this.above.hasChildNodes()) account.changed();
    if (!this.begun) this.people = undefined;
    else if (room.community) void this.findPeople(room.id, this.begun);
    else if (!this.people) void this.loadPeople(room.id);
  }

  /** A community has too many to load them all. A mention joins a name's words, so only its first is sought. */
  private async findPeople(room: string, begun: string): Promise<void> {
    const query = { room, text: begun.slice(1).split("_")[0] || undefined, limit: MAX_FOUND };
    const found = await this.account.call("members", query).catch(() => undefined);
    if (!found || this.room?.id !== room || this.begun !== begun) return;
    noteNames((this.people = found.members));
    this.account.changed();
  }

  private async loadPeople(room: string): Promise<void> {
    const people: Person[] = (this.people = []);
    const all = await allPeople(this.account, room).catch(() => []);
    if (this.people === people) this.people = all;
    this.account.changed();
  }

  private press(event: KeyboardEvent): void {
    const [first] = this.suggested();
    if (event.isComposing || event.shiftKey) return;
    if (event.key === "Enter" && !this.isInCode) this.send();
    else if (event.key === "Tab" && first) this.complete(first);
    else if (event.key === "Escape" && this.account.replyTo) this.stopReplying();
    else return;
    event.preventDefault();
    event.stopPropagation();
  }

  private stopReplying(): void {
    this.account.replyTo = undefined;
    this.account.changed();
  }

  private send(): void {
    const { account, room, input } = this;
    if (!room || !checkLength(input, MAX_TEXT)) return;
    if (input.value.trim()) {
      account.outbox(room.id).send(input.value, { ...this.place, reply_to: account.replyTo });
      this.stopReplying();
      account.toNewest();
    }
    input.value = "";
    this.type();
    input.focus();
  }
}
