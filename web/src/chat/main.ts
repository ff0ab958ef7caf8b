// The chat page's frame: the list at the side, the pane that is open, and the keys.

import { Client, type LedgerpostError } from "../client/index.ts";
import type { Room } from "../client/rooms.ts";
import { Dialog } from "../page/dialog.ts";
import { button, h, render, submitted, type Child } from "../page/dom.ts";
import { brief } from "../page/format.ts";
import { icon } from "../page/icons.ts";
import { onNotificationClick } from "../page/push.ts";
import { HOME, isSignedIn, store } from "../page/session.ts";
import { withSiblings } from "../page/siblings.ts";
import { isInSight, onSightChange } from "../page/sight.ts";
import { brand, signIn, signOutButton, signOutIfRevoked } from "../page/sign-in.ts";
import { Vault } from "../page/vault.ts";
import { Account } from "../rooms/account.ts";
import { roomList, unreadRooms } from "../rooms/list.ts";
import { removePush } from "../rooms/notifications.ts";
import { RoomPane } from "../rooms/pane.ts";
import { showProfile } from "../rooms/profile.ts";
import { showAddRoom } from "../rooms/settings.ts";
import { signUp } from "../rooms/sign-up.ts";
import type { Topic } from "./topic.ts";
import { Topics } from "./topics.ts";
import { home, showHome } from "./home.ts";
import { avatar, unsentBadge } from "./rows.ts";
import { mergeEntry, Saved } from "./saved.ts";
import { topicName, TopicPane } from "./topic-pane.ts";

const PUBLIC =
  "A topic has no members and no moderators. A name that can be guessed is public: " +
  "anyone on the network can read and write there.";
/** Tells the other tabs that one has been closed with unsent messages. */
const CLOSED = `ledgerpost.closed ${HOME.pathname}`;
const TITLE = document.title;

let trouble: LedgerpostError | undefined;
/** The first draw is the one at the end of the start-up. */
let drawPending = true;

const linked = new URLSearchParams(location.hash.slice(1));
const [signUpCode, resetCode] = [linked.get("signup"), linked.get("reset")];
const [roomLink, messageLink, topicLink] = ["join", "message", "topic"].map((it) => linked.get(it));
if (signUpCode) await signUp(signUpCode, { join: roomLink ?? undefined });
else if (resetCode) await signUp(resetCode, { isReset: true, user: linked.get("user") });
const hint = "Chat with the token that this node's operator gave you.";
const [client, endpoint] = await signIn(hint, async (home) => {
  const endpoint = withSiblings(home);
  const onLink = (reason?: LedgerpostError) => {
    trouble = reason;
    signOutIfRevoked(endpoint.token, reason, hasUnsent);
    changed();
  };
  return [await Client.connect(endpoint, { onLink }), endpoint] as const;
});
const saved = new Saved(new Vault(endpoint.token, mergeEntry), client.identity.user);
const topics = new Topics(client, saved, changed);
const topicPane = new TopicPane(client.identity, topics, saved, changed);
const account: Account = new Account(endpoint, saved, () => {
  signOutIfRevoked(endpoint.token, account.problem, hasUnsent);
  changed();
  // A hidden tab gets no frames, and only its title shows.
  if (document.hidden) drawTitle();
});
const roomPane = new RoomPane(account);

const rooms = h("ul", { class: "rooms", "aria-label": "Rooms" });
const list = h("ul");
const joiner = h("input", {
  placeholder: "Join a topic",
  "aria-label": "Join a topic",
  "aria-describedby": "public",
  autocapitalize: "none",
  oninput: () => joiner.setCustomValidity(""),
});
const rawTopics = h(
  "details",
  {},
  h("summary", {}, "Raw topics"),
  list,
  h(
    "form",
    { onsubmit: submitted(join) },
    joiner,
    h("small", { id: "public", class: "muted" }, PUBLIC),
  ),
);
const whoAmI = button("", showAccount, { class: "me", "aria-label": "Your account" });
const page = h(
  "div",
  "chat",
  h(
    "nav",
    { id: "channels", "aria-label": "Channels" },
    h("div", "bar", brand("Ledgerpost")),
    h("div", "places", rooms, rawTopics),
    h(
      "footer",
      {},
      whoAmI,
      signOutButton(hasUnsent, () => removePush(account)),
    ),
  ),
  h("main"),
);

document.body.replaceChildren(page);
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
  topics.all.forEach(({ sender }) => sender.takeOver());
  account.takeOver();
  changed();
});
if (topicLink && !topics.join(topicLink)) account.open();
draw();
onSightChange(changed);
onNotificationClick((link) => void openMessage(link));
if (roomLink) showAddRoom(account, roomLink, { isAgreed: !!signUpCode });
if (messageLink) await openMessage(messageLink);

async function openMessage(link: string): Promise<void> {
  await account.ready;
  showMenu(false);
  if (!account.openLink(link)) new Dialog("No such message", "It is in none of your rooms.");
}

function showAccount(): void {
  showMenu(false);
  void account.ready.then(() => account.me && showProfile(account, account.me));
}

function hasUnsent(): boolean {
  return account.hasUnsent || topics.all.some(({ unsent }) => unsent.length > 0);
}

/** Redraws once a frame, however many messages arrive. */
function changed(): void {
  if (!drawPending) requestAnimationFrame(draw);
  drawPending = true;
}

function draw(): void {
  drawPending = false;
  const [{ current: room, timeline, me }, topic] = [account, topics.current];
  const pane = room ? roomPane.element : topic ? topicPane.element : home;
  if (!pane.isConnected) {
    page.lastChild?.replaceWith(pane);
    roomPane.hide();
    topicPane.hide();
    if (!room && !document.querySelector("dialog[open]")) pane.querySelector("textarea")?.focus();
  }
  const menu = menuButton(topics.all.filter((it) => room || it !== topic));
  if (room && timeline) roomPane.show(room, timeline, menu);
  else if (topic) topicPane.show(topic, menu, trouble);
  else showHome(account, menu, trouble);
  // Rooms show the account's name, and topics the user's.
  const { user } = client.identity;
  const called = me?.name ?? user;
  render(
    whoAmI,
    avatar(called, me?.account ?? ""),
    h("strong", {}, h("bdi", {}, called)),
    called !== user && topic && h("small", "muted", `${user} in topics`),
  );
  if (topics.all.length > list.childElementCount) rawTopics.open = true;
  render(list, topics.all.map(entry));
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

/** It counts the unread messages of the topics that are `elsewhere`. */
function menuButton(elsewhere: Topic[]): Element {
  const expanded = String(page.classList.contains("menu-open"));
  const hasNews = unreadRooms(account).length > 0 || !!account.me?.invitations.length;
  const label = [
    icon("menu"),
    h("span", "unseen", "Channels"),
    badge(elsewhere) || (hasNews && h("span", "mark", "new")),
  ];
  return button(label, () => showMenu(!page.classList.contains("menu-open")), {
    class: "menu",
    "aria-controls": "channels",
    "aria-expanded": expanded,
  });
}

function badge(some: Topic[]): Child {
  const unread = some.reduce((sum, topic) => sum + topic.unread.size, 0);
  const text = brief(unread) + (some.some((topic) => topic.unread.hasMore) ? "+" : "");
  return unread > 0 && h("span", { class: "badge", "aria-label": `${text} unread` }, text);
}

function entry(topic: Topic): Element {
  const { name, sender } = topic;
  const label = [topicName(topic), sender.hasProblem && unsentBadge(), badge([topic])];
  const open = () => {
    account.open();
    topics.open(topic);
    showMenu(false);
  };
  const attributes = { "aria-current": String(topic === topics.current && !account.current) };
  return h("li", { "data-key": name }, button(label, open, attributes));
}

/** On a narrow screen, the list of rooms and topics covers the messages. */
function showMenu(open: boolean): void {
  page.classList.toggle("menu-open", open);
  page.querySelector(".menu")?.setAttribute("aria-expanded", String(open));
  page.querySelector<HTMLElement>(open ? "[aria-current=true]" : "main textarea")?.focus();
  changed();
}

function join(): void {
  joiner.setCustomValidity(topics.join(joiner.value) ?? "");
  if (!joiner.reportValidity()) return;
  joiner.value = "";
  account.open();
  showMenu(false);
  draw();
}

/** Opens the next or the previous place in the list. */
function step(by: -1 | 1): void {
  draw();
  const places = [...page.querySelectorAll<HTMLElement>("nav [aria-current]")];
  const at = places.findIndex((it) => it.ariaCurrent === "true");
  places.at((at + by) % places.length)?.click();
  draw();
}

function shortcut(event: KeyboardEvent): void {
  if (document.querySelector("dialog")) return;
  if (event.altKey && (event.key === "ArrowUp" || event.key === "ArrowDown")) {
    step(event.key === "ArrowUp" ? -1 : 1);
  } else if ((event.ctrlKey || event.metaKey) && event.key === "k") {
    showMenu(true);
    rawTopics.open = true;
    joiner.focus();
  } else if (event.key === "Escape" && !event.isComposing) {
    // One who closes the menu has not asked to skip what it covered.
    if (isInSight()) (account.current ? account : topicPane.transcript).skipToNewest();
    showMenu(false);
  } else if (/^Page(Up|Down)$/.test(event.key) && event.target instanceof HTMLTextAreaElement) {
    const scroller = page.querySelector(".scroller");
    scroller?.scrollBy(0, (event.key === "PageUp" ? -0.8 : 0.8) * scroller.clientHeight);
  } else {
    return;
  }
  event.preventDefault();
}
