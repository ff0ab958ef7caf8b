// The open topic: its header, its state, its messages and its composer.

import { MAX_PAYLOAD } from "../client/client.ts";
import { hasCode, isTemporary } from "../client/error.ts";
import type { Hello, LedgerpostError } from "../client/index.ts";
import { button, checkLength, h, render, submitted } from "../page/dom.ts";
import { sentence } from "../page/format.ts";
import { icon } from "../page/icons.ts";
import type { Topic } from "./topic.ts";
import type { Topics } from "./topics.ts";
import type { Saved } from "./saved.ts";
import { LEAVE_UNSENT } from "./sender.ts";
import { Transcript } from "./transcript.ts";

const INCOMPLETE = "This history may be incomplete. It fills in by itself.";

export const topicName = ({ name }: Topic) => h("span", "topic", h("bdi", {}, name));

export const sendButton = () =>
  h("button", { class: "primary", "aria-label": "Send", title: "Send" }, icon("send"));

export class TopicPane {
  private readonly header = h("header", "bar");
  private readonly notice = h("div", { role: "status" });
  private readonly composer = h("textarea", {
    rows: 1,
    dir: "auto",
    "aria-label": "Message",
    onkeydown: (event) => this.press(event),
    oninput: () => this.keepDraft(),
  });
  readonly transcript: Transcript;
  readonly element: Element;
  /** The one whose draft is in the composer. */
  private drafting?: Topic;

  constructor(
    me: Hello,
    private readonly topics: Topics,
    private readonly saved: Saved,
    changed: () => void,
  ) {
    this.transcript = new Transcript(me, changed);
    const form = { class: "composer", novalidate: true, onsubmit: submitted(() => this.send()) };
    const composer = h("form", form, this.composer, sendButton());
    this.element = h("main", {}, this.header, this.notice, this.transcript.element, composer);
  }

  hide(): void {
    this.transcript.hide();
  }

  /** `trouble` is that of the connection to the node. */
  show(topic: Topic, menu: Element, trouble?: LedgerpostError): void {
    this.transcript.show(topic);
    if (this.drafting !== topic) {
      this.drafting = topic;
      this.composer.value = this.saved.draft(topic.name);
      this.composer.placeholder = `Message #${topic.name}`;
    }
    render(
      this.header,
      menu,
      h("h1", {}, topicName(topic)),
      stateDot(trouble ? "Offline" : state(topic)),
      button("Leave", (event) => this.leave(topic, event), { class: "quiet" }),
    );
    const down = trouble ?? topic.ended ?? topic.trouble;
    const notices = [!!down && outage(down, !!trouble), topic.history.partial && INCOMPLETE];
    render(
      this.notice,
      notices.map((text) => text && h("p", "notice warn", text)),
    );
  }

  private leave(topic: Topic, { detail: clicks }: MouseEvent): void {
    // The second of a double click would land on the next topic.
    if (clicks > 1) return;
    if (topic.unsent.length === 0 || confirm(LEAVE_UNSENT)) this.topics.leave(topic);
  }

  private keepDraft(): void {
    if (this.drafting) this.saved.setDraft(this.drafting.name, this.composer.value);
  }

  private send(): void {
    const { composer } = this;
    if (!checkLength(composer, MAX_PAYLOAD)) return;
    if (composer.value.trim()) this.drafting?.sender.send(composer.value);
    composer.value = "";
    this.keepDraft();
    composer.focus();
    this.transcript.toNewest();
  }

  private press(event: KeyboardEvent): void {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    this.send();
    event.preventDefault();
  }
}

export const stateDot = (state: string) =>
  h("span", `dot ${state === "Live" ? "good" : "warn"}`, state);

/** Why nothing comes, and what will happen. */
export function outage(down: unknown, isOffline: boolean): string {
  const say = (outlook: string) => `${sentence(down)} ${outlook}`;
  if (hasCode(down, "forbidden")) return say("The topic opens by itself once that ends.");
  if (!isTemporary(down)) return say("Reload the page.");
  return say(`${isOffline ? "Reconnecting" : "New messages are held up"}; nothing will be missed.`);
}

/** A topic is live once it has both its stream and its history. */
function state({ ended, trouble, hasStream, history }: Topic): string {
  const cause = ended ?? trouble ?? (history.isUnread ? history.problem : undefined);
  if (hasCode(cause, "forbidden")) return "Blocked";
  if (ended) return "Offline";
  if (hasCode(cause, "over_quota")) return "Over quota";
  if (hasCode(cause, "unavailable")) return "Cut off";
  if (cause) return "Waiting";
  if (!hasStream || history.isUnread) return "Connecting";
  return history.partial ? "Incomplete" : "Live";
}
