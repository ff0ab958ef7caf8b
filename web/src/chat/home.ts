// What the page shows while no room or topic is open.

import type { LedgerpostError } from "../client/index.ts";
import { button, h, render } from "../page/dom.ts";
import type { Account } from "../rooms/account.ts";
import { showAddRoom } from "../rooms/settings.ts";
import { outage, stateDot } from "./topic-pane.ts";

export const home = h("main", "home");

export function showHome(account: Account, menu: Element, trouble?: LedgerpostError): void {
  const { me } = account;
  const hint = me?.rooms.length
    ? "Choose a room from the list, or add another."
    : "You are in no room yet. Start one, or join one with a link that you were sent.";
  render(
    home,
    h("header", "bar", menu, h("h1", {}, "Home"), stateDot(trouble ? "Offline" : "Live")),
    h("div", { role: "status" }, trouble && h("p", "notice warn", outage(trouble, true))),
    me &&
      h(
        "section",
        {},
        h("img", { src: "assets/icon.svg", alt: "", width: 56, height: 56 }),
        h("h2", {}, "Welcome, ", h("bdi", {}, me.name)),
        h("p", "muted", hint),
        button("Start or join a room", () => showAddRoom(account), { class: "primary" }),
      ),
  );
}
