// The chat page's frame: the list of channels, the composer and the keys.

import { isTemporary } from "../client/error.ts";
import { Client, type LedgerpostError } from "../client/index.ts";
import { button, h, render, submitted, type Child } from "../page/dom.ts";
import { brief, nodeId, sentence } from "../page/format.ts";
import { brand, isSignedIn, signIn, signOutButton } from "../page/sign-in.ts";
import type { Channel } from "./channel.ts";
import { Channels } from "./channels.ts";
import { Saved } from "./saved.ts";
import { Transcript } from "./transcript.ts";

const PUBLIC =
  "A name that can be guessed is public: anyone on the network can read and write there. " +
  "For a private channel, share a long random name.";

let trouble: LedgerpostError | undefined;
let drawPending = false;
/** The channel whose draft is in the composer. */
let drafting: Channel | undefined;

const client = await signIn("Chat with the token that this node's operator gave you.", (endpoint) =>
  Client.connect(endpoint, {
    onLink(reason) {
      trouble = reason;
      changed();
    },
  }),
);
const saved = new Saved(client.identity.user);
const channels = new Channels(client, saved, changed);
const transcript = new Transcript(client.identity, changed);

const list = h("ul");
const header = h("header", "bar");
const notice = h("div", { role: "status" });
const composer = h("textarea", {
  rows: 1,
  dir: "auto",
  "aria-label": "Message",
  onkeydown: type,
  oninput: keepDraft,
});
const joiner = h("input", {
  placeholder: "Join a channel",
  "aria-label": "Join a channel",
  "aria-describedby": "public",
  autocapitalize: "none",
  oninput: () => joiner.setCustomValidity(""),
});
const { user, node } = client.identity;
const page = h(
  "div",
  "chat",
  h(
    "nav",
    { id: "channels", "aria-label": "Channels" },
    h("div", "bar", brand("Ledgerpost")),
    list,
    h(
      "form",
      { onsubmit: submitted(join) },
      joiner,
      h("small", { id: "public", class: "muted" }, PUBLIC),
    ),
    h(
      "footer",
      {},
      h("div", {}, h("strong", {}, user), h("small", "muted", "on node ", nodeId(node))),
      signOutButton(),
    ),
  ),
  h(
    "main",
    {},
    header,
    notice,
    transcript.element,
    h(
      "form",
      { class: "composer", onsubmit: submitted(send) },
      composer,
      h("button", "primary", "Send"),
    ),
  ),
);

document.body.replaceChildren(page);
composer.focus();
addEventListener("keydown", shortcut);
addEventListener("beforeunload", (event) => {
  if (isSignedIn() && channels.all.some(({ unsent }) => unsent.length > 0)) event.preventDefault();
});
draw();

/** Redraws once a frame, however many messages arrive. */
function changed(): void {
  if (!drawPending) requestAnimationFrame(draw);
  drawPending = true;
}

function draw(): void {
  drawPending = false;
  const { current } = channels;
  transcript.show(current);
  if (drafting !== current) {
    drafting = current;
    composer.value = saved.draft(current.topic);
    composer.placeholder = `Message #${current.topic}`;
  }
  render(list, channels.all.map(entry));
  const down = trouble ?? current.ended ?? current.trouble;
  const elsewhere = channels.all.filter((channel) => channel !== current);
  const expanded = String(page.classList.contains("menu-open"));
  render(
    header,
    button(["Channels", badge(elsewhere)], () => showMenu(expanded === "false"), {
      class: "menu",
      "aria-controls": "channels",
      "aria-expanded": expanded,
    }),
    h("h1", {}, name(current)),
    h("span", `dot ${down ? "warn" : "good"}`, status(current)),
    button("Leave", leave, { class: "quiet" }),
  );
  const waiting = trouble ? "Reconnecting" : "New messages are held up";
  const outlook = isTemporary(down) ? `${waiting}; nothing will be missed.` : "Sign in again.";
  render(notice, !!down && h("p", "notice warn", `${sentence(down)} ${outlook}`));
}

function status({ ended, trouble: held }: Channel): string {
  if (trouble ?? ended) return "Offline";
  if (!held) return "Live";
  return held.code === "over_quota"
    ? "Over quota"
    : held.code === "unavailable"
      ? "Cut off"
      : "Waiting";
}

function name({ topic }: Channel): Element {
  return h("span", "topic", h("bdi", {}, topic));
}

function badge(some: Channel[]): Child {
  const unread = some.reduce((sum, channel) => sum + channel.unread.size, 0);
  const text = brief(unread) + (some.some((channel) => channel.hasMoreUnread) ? "+" : "");
  return unread > 0 && h("span", { class: "badge", "aria-label": `${text} unread` }, text);
}

function entry(channel: Channel): Element {
  const { topic, unsent } = channel;
  const label = [
    name(channel),
    unsent.some(({ problem }) => problem) && h("span", "badge refused", "unsent"),
    badge([channel]),
  ];
  const open = () => {
    channels.open(channel);
    showMenu(false);
  };
  const attributes = { "aria-current": String(channel === channels.current) };
  return h("li", { "data-key": topic }, button(label, open, attributes));
}

/** On a narrow screen, the list of channels covers the messages. */
function showMenu(open: boolean): void {
  page.classList.toggle("menu-open", open);
  (open ? list.querySelector<HTMLElement>("[aria-current=true]") : composer)?.focus();
  changed();
}

function join(): void {
  joiner.setCustomValidity(channels.join(joiner.value) ?? "");
  if (!joiner.reportValidity()) return;
  joiner.value = "";
  showMenu(false);
  draw();
}

function leave({ detail: clicks }: MouseEvent): void {
  // The second of a double click would land on the next channel.
  if (clicks > 1) return;
  const unsent = channels.current.unsent.length > 0;
  if (!unsent || confirm("Some messages here are not stored yet. Leave all the same?")) {
    channels.leaveCurrent();
  }
}

function keepDraft(): void {
  if (drafting) saved.setDraft(drafting.topic, composer.value);
}

function send(): void {
  if (composer.value.trim()) void drafting?.send(composer.value);
  composer.value = "";
  keepDraft();
  composer.focus();
  transcript.toNewest();
}

function type(event: KeyboardEvent): void {
  if (event.key === "Enter" && !event.shiftKey && !event.isComposing) send();
  else if (event.key === "PageUp") transcript.page(-1);
  else if (event.key === "PageDown") transcript.page(1);
  else return;
  event.preventDefault();
}

function shortcut(event: KeyboardEvent): void {
  if (event.altKey && (event.key === "ArrowUp" || event.key === "ArrowDown")) {
    channels.step(event.key === "ArrowUp" ? -1 : 1);
    draw();
  } else if ((event.ctrlKey || event.metaKey) && event.key === "k") {
    showMenu(true);
    joiner.focus();
  } else if (event.key === "Escape" && !event.isComposing) {
    showMenu(false);
    transcript.toNewest();
  } else {
    return;
  }
  event.preventDefault();
}
