// The chat page's frame: the lists of rooms and channels, the composer and the keys.

import { MAX_PAYLOAD } from "../client/client.ts";
import { hasCode, isTemporary } from "../client/error.ts";
import { Client, type LedgerpostError } from "../client/index.ts";
import type { Room } from "../client/rooms.ts";
import { Dialog } from "../page/dialog.ts";
import { button, checkLength, h, render, submitted, type Child } from "../page/dom.ts";
import { brief, nodeId, sentence } from "../page/format.ts";
import { onNotificationClick } from "../page/push.ts";
import { HOME, isSignedIn, store } from "../page/session.ts";
import { withSiblings } from "../page/siblings.ts";
import { isInSight, onSightChange } from "../page/sight.ts";
import { brand, forgetIfRevoked, signIn, signOutButton } from "../page/sign-in.ts";
import { Vault } from "../page/vault.ts";
import { Account } from "../rooms/account.ts";
import { roomList, unreadRooms } from "../rooms/list.ts";
import { removePush } from "../rooms/notifications.ts";
import { RoomPane } from "../rooms/pane.ts";
import { showAddRoom } from "../rooms/settings.ts";
import { signUp } from "../rooms/sign-up.ts";
import type { Channel } from "./channel.ts";
import { Channels } from "./channels.ts";
import { unsentBadge } from "./rows.ts";
import { mergeEntry, Saved } from "./saved.ts";
import { LEAVE_UNSENT } from "./sender.ts";
import { Transcript } from "./transcript.ts";

const PUBLIC =
  "A name that can be guessed is public: anyone on the network can read and write there. " +
  "For a private channel, share a long random name.";
/** Tells the other tabs that one has been closed with unsent messages. */
const CLOSED = `ledgerpost.closed ${HOME.pathname}`;
const TITLE = document.title;
const INCOMPLETE = "This history may be incomplete. It fills in by itself.";

let trouble: LedgerpostError | undefined;
/** The first draw is the one at the end of the start-up. */
let drawPending = true;
/** The channel whose draft is in the composer. */
let drafting: Channel | undefined;

const linked = new URLSearchParams(location.hash.slice(1));
const [signUpCode, resetCode, roomLink, messageLink] = ["signup", "reset", "join", "message"].map(
  (it) => linked.get(it),
);
if (signUpCode) await signUp(signUpCode);
else if (resetCode) await signUp(resetCode, { isReset: true });
const hint = "Chat with the token that this node's operator gave you.";
const [client, endpoint] = await signIn(hint, async (home) => {
  const endpoint = withSiblings(home);
  const onLink = (reason?: LedgerpostError) => {
    trouble = reason;
    forgetIfRevoked(endpoint.token, reason);
    changed();
  };
  return [await Client.connect(endpoint, { onLink }), endpoint] as const;
});
const saved = new Saved(new Vault(endpoint.token, mergeEntry), client.identity.user);
const channels = new Channels(client, saved, changed);
const transcript = new Transcript(client.identity, changed);
const account = new Account(endpoint, saved, () => {
  changed();
  // A hidden tab gets no frames, and only its title shows.
  if (document.hidden) drawTitle();
});
const roomPane = new RoomPane(account);

const rooms = h("ul", { class: "rooms", "aria-label": "Rooms" });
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
const whoAmI = h("div");
const channelPane = h(
  "main",
  {},
  header,
  notice,
  transcript.element,
  h(
    "form",
    { class: "composer", novalidate: true, onsubmit: submitted(send) },
    composer,
    h("button", "primary", "Send"),
  ),
);
const page = h(
  "div",
  "chat",
  h(
    "nav",
    { id: "channels", "aria-label": "Channels" },
    h("div", "bar", brand("Ledgerpost")),
    rooms,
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
      whoAmI,
      signOutButton(hasUnsent, () => removePush(account)),
    ),
  ),
  channelPane,
);

document.body.replaceChildren(page);
composer.focus();
addEventListener("keydown", shortcut);
addEventListener("beforeunload", (event) => {
  if (isSignedIn() && hasUnsent()) event.preventDefault();
});
// A write to the storage reaches the other tabs after those of the messages.
addEventListener("pagehide", () => {
  if (isSignedIn() && hasUnsent() && store(CLOSED, "1")) localStorage.removeItem(CLOSED);
});
addEventListener("storage", ({ key, newValue }) => {
  if (key !== CLOSED || !newValue) return;
  channels.all.forEach(({ sender }) => sender.takeOver());
  account.takeOver();
  changed();
});
draw();
onSightChange(changed);
onNotificationClick((link) => void openMessage(link));
if (roomLink) showAddRoom(account, roomLink);
if (messageLink) await openMessage(messageLink);

async function openMessage(link: string): Promise<void> {
  await account.ready;
  showMenu(false);
  if (!account.openLink(link)) new Dialog("No such message", "It is in none of your rooms.");
}

function hasUnsent(): boolean {
  return account.hasUnsent || channels.all.some(({ unsent }) => unsent.length > 0);
}

/** Redraws once a frame, however many messages arrive. */
function changed(): void {
  if (!drawPending) requestAnimationFrame(draw);
  drawPending = true;
}

function draw(): void {
  drawPending = false;
  const { current: room, timeline } = account;
  const pane = room ? roomPane.element : channelPane;
  if (!pane.isConnected) {
    page.lastChild?.replaceWith(pane);
    roomPane.hide();
    transcript.hide();
    composer.focus();
  }
  if (room && timeline) roomPane.show(room, timeline, menuButton(channels.all));
  else drawChannel();
  // Rooms show the account's name, and channels the user's.
  const { user, node } = client.identity;
  const called = account.me?.name ?? user;
  render(
    whoAmI,
    h("strong", {}, h("bdi", {}, called)),
    h("small", "muted", called !== user && `${user} `, "on node ", nodeId(node)),
  );
  render(list, channels.all.map(entry));
  render(
    rooms,
    roomList(account, () => showMenu(false)),
  );
  drawTitle();
}

function drawTitle(): void {
  const urgent = (it: Room) => (it.kind === "direct" ? it.unread : it.mentions);
  const forMe = unreadRooms(account).reduce((sum, it) => sum + urgent(it), 0);
  document.title = forMe > 0 ? `(${brief(forMe)}) ${TITLE}` : TITLE;
}

/** It counts the unread messages of the channels that are `elsewhere`. */
function menuButton(elsewhere: Channel[]): Element {
  const expanded = String(page.classList.contains("menu-open"));
  const hasNews = unreadRooms(account).length > 0 || !!account.me?.invitations.length;
  const label = ["Channels", badge(elsewhere) || (hasNews && h("span", "mark", "new"))];
  return button(label, () => showMenu(!page.classList.contains("menu-open")), {
    class: "menu",
    "aria-controls": "channels",
    "aria-expanded": expanded,
  });
}

function drawChannel(): void {
  const { current } = channels;
  transcript.show(current);
  if (drafting !== current) {
    drafting = current;
    composer.value = saved.draft(current.topic);
    composer.placeholder = `Message #${current.topic}`;
  }
  const state = status(current);
  render(
    header,
    menuButton(channels.all.filter((channel) => channel !== current)),
    h("h1", {}, name(current)),
    h("span", `dot ${state === "Live" ? "good" : "warn"}`, state),
    button("Leave", leave, { class: "quiet" }),
  );
  render(
    notice,
    notices(current).map((text) => h("p", "notice warn", text)),
  );
}

function notices({ ended, trouble: held, history }: Channel): string[] {
  const down = trouble ?? ended ?? held;
  const all = down ? [`${sentence(down)} ${outlook(down)}`] : [];
  return history.partial ? [...all, INCOMPLETE] : all;
}

function outlook(down: unknown): string {
  if (hasCode(down, "unauthorized")) return "Sign in again.";
  if (hasCode(down, "forbidden")) return "The channel opens by itself once that ends.";
  if (!isTemporary(down)) return "Reload the page.";
  return `${trouble ? "Reconnecting" : "New messages are held up"}; nothing will be missed.`;
}

/** A channel is live once it has both its stream and its history. */
function status({ ended, trouble: held, hasStream, history }: Channel): string {
  if (trouble) return "Offline";
  const cause = ended ?? held ?? (history.isUnread ? history.problem : undefined);
  if (hasCode(cause, "forbidden")) return "Blocked";
  if (ended) return "Offline";
  if (hasCode(cause, "over_quota")) return "Over quota";
  if (hasCode(cause, "unavailable")) return "Cut off";
  if (cause) return "Waiting";
  if (!hasStream || history.isUnread) return "Connecting";
  return history.partial ? "Incomplete" : "Live";
}

function name({ topic }: Channel): Element {
  return h("span", "topic", h("bdi", {}, topic));
}

function badge(some: Channel[]): Child {
  const unread = some.reduce((sum, channel) => sum + channel.unread.size, 0);
  const text = brief(unread) + (some.some((channel) => channel.unread.hasMore) ? "+" : "");
  return unread > 0 && h("span", { class: "badge", "aria-label": `${text} unread` }, text);
}

function entry(channel: Channel): Element {
  const { topic, sender } = channel;
  const label = [name(channel), sender.hasProblem && unsentBadge(), badge([channel])];
  const open = () => {
    account.open();
    channels.open(channel);
    showMenu(false);
  };
  const attributes = { "aria-current": String(channel === channels.current && !account.current) };
  return h("li", { "data-key": topic }, button(label, open, attributes));
}

/** On a narrow screen, the list of channels covers the messages. */
function showMenu(open: boolean): void {
  page.classList.toggle("menu-open", open);
  page.querySelector(".menu")?.setAttribute("aria-expanded", String(open));
  page.querySelector<HTMLElement>(open ? "[aria-current=true]" : "main textarea")?.focus();
  changed();
}

function join(): void {
  joiner.setCustomValidity(channels.join(joiner.value) ?? "");
  if (!joiner.reportValidity()) return;
  joiner.value = "";
  account.open();
  showMenu(false);
  draw();
}

function leave({ detail: clicks }: MouseEvent): void {
  // The second of a double click would land on the next channel.
  if (clicks > 1) return;
  const unsent = channels.current.unsent.length > 0;
  if (!unsent || confirm(LEAVE_UNSENT)) {
    channels.leaveCurrent();
  }
}

function keepDraft(): void {
  if (drafting) saved.setDraft(drafting.topic, composer.value);
}

function send(): void {
  if (!checkLength(composer, MAX_PAYLOAD)) return;
  if (composer.value.trim()) drafting?.sender.send(composer.value);
  composer.value = "";
  keepDraft();
  composer.focus();
  transcript.toNewest();
}

function type(event: KeyboardEvent): void {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  send();
  event.preventDefault();
}

function shortcut(event: KeyboardEvent): void {
  if (document.querySelector("dialog")) return;
  if (event.altKey && (event.key === "ArrowUp" || event.key === "ArrowDown")) {
    account.open();
    channels.step(event.key === "ArrowUp" ? -1 : 1);
    draw();
  } else if ((event.ctrlKey || event.metaKey) && event.key === "k") {
    showMenu(true);
    joiner.focus();
  } else if (event.key === "Escape" && !event.isComposing) {
    // One who closes the menu has not asked to skip what it covered.
    if (isInSight()) (account.current ? account : transcript).skipToNewest();
    showMenu(false);
  } else if (/^Page(Up|Down)$/.test(event.key) && event.target instanceof HTMLTextAreaElement) {
    const scroller = page.querySelector(".scroller");
    scroller?.scrollBy(0, (event.key === "PageUp" ? -0.8 : 0.8) * scroller.clientHeight);
  } else {
    return;
  }
  event.preventDefault();
}
