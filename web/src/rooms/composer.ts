// Where a message to a room is typed, with what it answers and whom it might mention.

import { sendButton } from "../chat/topic-pane.ts";
import type { Person, Room } from "../client/rooms.ts";
import { button, checkLength, h, render, submitted } from "../page/dom.ts";
import { icon } from "../page/icons.ts";
import type { Account } from "./account.ts";
import { idIfAlike } from "./names.ts";
import { allPeople } from "./people.ts";
import { quote } from "./rows.ts";
import { titleOf } from "./settings.ts";

const MAX_TEXT = 60_000;
const MAX_SUGGESTED = 4;
/** A mention that is being typed, before the caret. */
const BEGUN = /(?<![a-z0-9/])@[\p{XID_Continue}]*$/iu;

export class Composer {
  private readonly above = h("div", "above");
  private readonly input = h("textarea", {
    rows: 1,
    dir: "auto",
    "aria-label": "Message",
    onkeydown: (event) => this.press(event),
    oninput: () => this.type(),
  });
  private readonly picker = h("input", { type: "file", multiple: true, hidden: true });
  readonly element = h(
    "div",
    "writing",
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
  private room?: Room;
  private replyTo?: string;
  /** The room's members, while a mention is being typed. */
  private people?: Person[];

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
    const { account, room } = this;
    if (!room || !files?.length || !account.mayWrite(room)) return;
    for (const file of files) account.uploads.add(room.id, file, account.replyTo);
    // A draft is still a reply.
    if (!this.input.value.trim()) this.stopReplying();
    account.toNewest();
  }

  show(room: Room): void {
    const { account, input } = this;
    this.element.hidden = !account.mayWrite(room);
    const isOpening = this.room?.id !== room.id;
    if (isOpening) [input.value, this.people] = [account.saved.draftIn(room.id), undefined];
    const wantsFocus = isOpening || (account.replyTo && account.replyTo !== this.replyTo);
    if (wantsFocus && !document.querySelector("dialog[open]")) input.focus();
    [this.room, this.replyTo] = [room, account.replyTo];
    input.placeholder = `Message ${titleOf(room)}`;

    const parent = account.timeline?.messages.find(({ id }) => id === account.replyTo);
    const cancel = button("Cancel", () => this.stopReplying(), { class: "quiet" });
    const suggest = (it: Person) =>
      button([h("bdi", "sender", it.name), idIfAlike(it)], () => this.complete(it));
    const suggested = this.suggested();
    render(
      this.above,
      account.uploads.rows(room.id),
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
    this.room = undefined;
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
    return this.people?.filter(fits).slice(0, MAX_SUGGESTED) ?? [];
  }

  private complete({ mention }: Person): void {
    const caret = this.input.selectionStart;
    this.input.setRangeText(`${mention} `, caret - (this.begun?.length ?? 0), caret, "end");
    this.input.focus();
    this.type();
  }

  private type(): void {
    const { account, room, input } = this;
    if (!room) return;
    account.saved.setDraftIn(room.id, input.value);
    if (input.value && room.kind === "private") account.outbox(room.id).type();
    if (this.people || this.begun) account.changed();
    if (!this.begun) this.people = undefined;
    else if (!this.people) void this.loadPeople(room.id);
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
      account.outbox(room.id).send(input.value, account.replyTo);
      this.stopReplying();
      account.toNewest();
    }
    input.value = "";
    this.type();
    input.focus();
  }
}
