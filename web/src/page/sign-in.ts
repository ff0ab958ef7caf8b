// Gets a token from the link, from storage or from the user, and keeps it out of every URL.

import { hasCode, isTemporary } from "../client/error.ts";
import type { Endpoint } from "../client/index.ts";
import { button, h, submitted } from "./dom.ts";
import { sentence } from "./format.ts";
import { endPush } from "./push.ts";
import { closePage, HOME, isSignedIn, SIGN_OUTS, store } from "./session.ts";
import { doubtsRefusal } from "./siblings.ts";
import { closeVault, lockVaults, lossAtSignOut } from "./vault.ts";

/** The two pages take different tokens, so each keeps its own. */
const tokenKey = (page: string) => `ledgerpost.token ${HOME.pathname}${page}`;
const PAGES = ["", "console"];
const PAGE = location.pathname.slice(HOME.pathname.length);
const KEY = tokenKey(PAGE);
/** The console's token is the admin's. */
const REMEMBERS_BY_DEFAULT = PAGE !== "console";
const FAREWELL_MS = 2000;
/** Why this tab was signed out unasked, for the page that loads next. */
const ENDED = `ledgerpost.ended ${HOME.pathname}`;
const DISCARDED = ". Your unsent messages are discarded, but one that was tried may still appear";

// Following a link to the open page changes only the fragment, and loads nothing by itself.
addEventListener("hashchange", () => location.reload());

export const remembersToken = () => localStorage.getItem(KEY) !== null;

export const brand = (name: string) =>
  h("span", "brand", h("img", { src: "assets/icon.svg", alt: "", width: 22, height: 22 }), name);

/** Resolves with the result of `open` for the first token that it accepts. */
export async function signIn<T>(
  hint: string,
  open: (endpoint: Endpoint) => Promise<T>,
): Promise<T> {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const linked = fragment.get("token");
  // Where a link leads must outlast a reload of the sign-in page.
  const goal = new URLSearchParams(
    [...fragment].filter(([key]) => ["join", "message", "topic"].includes(key)),
  ).toString();
  history.replaceState(null, "", location.pathname + (goal && `#${goal}`));

  const ended = sessionStorage.getItem(ENDED) ?? undefined;
  if (ended || !isSignedIn()) forgetSession();
  let token = linked ?? sessionStorage.getItem(KEY) ?? (ended ? null : localStorage.getItem(KEY));
  let remember = token === null ? REMEMBERS_BY_DEFAULT : token === localStorage.getItem(KEY);
  // A device's link is all that it has. It displaces no other token, which may be all that its user has.
  if (linked && fragment.has("remember") && !remembersToken()) remember = true;
  for (let problem: unknown = ended; ;) {
    if (token !== null) {
      try {
        const signOuts = localStorage.getItem(SIGN_OUTS);
        const opened = await open({ url: HOME, token });
        // Another tab has signed out meanwhile. The page loads anew, so this need never resolve.
        if (signOuts !== localStorage.getItem(SIGN_OUTS)) await new Promise(endSession);
        history.replaceState(null, "", location.pathname);
        sessionStorage.setItem(KEY, token);
        if (remember) localStorage.setItem(KEY, token);
        if (signOuts !== null) sessionStorage.setItem(SIGN_OUTS, signOuts);
        addEventListener("storage", followSignOut);
        addEventListener("pageshow", followSignOut);
        return opened;
      } catch (error) {
        problem = error;
        if (forgetIfRevoked(token, error)) remember = REMEMBERS_BY_DEFAULT;
      }
    }
    [token, remember] = await ask(hint, problem, isTemporary(problem) ? token : null, remember);
  }
}

/** Has the next `signIn` take `token`, as if a link had brought it, in place of any remembered one. */
export function offerToken(token: string, remember: boolean): void {
  history.replaceState(null, "", `#token=${token}`);
  if (remember) localStorage.setItem(KEY, token);
  else localStorage.removeItem(KEY);
}

/**
 * If `error` says that `token` is no good, clears what a sign-out would, but for that token alone:
 * nobody was asked, so another account's tabs lose nothing. Returns whether it was remembered.
 */
function forgetIfRevoked(token: string, error: unknown): boolean {
  if (!hasCode(error, "unauthorized") || doubtsRefusal()) return false;
  const wasRemembered = localStorage.getItem(KEY) === token;
  for (const storage of [localStorage, sessionStorage]) {
    const keys = PAGES.map(tokenKey).filter((key) => storage.getItem(key) === token);
    keys.forEach((key) => storage.removeItem(key));
  }
  closeVault(token);
  return wasRemembered;
}

/** The same for a page that is open, which then leaves nothing on the screen, and asks for a token. */
export function signOutIfRevoked(token: string, error: unknown, hasUnsent = () => false): void {
  if (!hasCode(error, "unauthorized") || !isSignedIn()) return;
  const why = error.message + (hasUnsent() && !doubtsRefusal() ? DISCARDED : "");
  forgetIfRevoked(token, error);
  endSession();
  sessionStorage.setItem(ENDED, why);
}

/** The site may have other pages, whose keys are not ours to remove. */
function forgetSession(): void {
  const ours = Object.keys(sessionStorage).filter((key) => key.startsWith("ledgerpost."));
  ours.forEach((key) => sessionStorage.removeItem(key));
}

function endSession(): void {
  // A sign-out changes several keys, and a reload for each would cut the one before it short.
  removeEventListener("storage", followSignOut);
  forgetSession();
  closePage();
}

function followSignOut(): void {
  if (!isSignedIn()) endSession();
}

/** False if the storage is full. */
const countSignOut = () => store(SIGN_OUTS, String(Number(localStorage.getItem(SIGN_OUTS)) + 1));

/** A sign-out waits only briefly for a node or a push service, and succeeds without them. */
const briefly = (work?: Promise<unknown>) =>
  Promise.race([
    work?.catch(() => undefined),
    new Promise((done) => setTimeout(done, FAREWELL_MS)),
  ]);

export function signOutButton(hasUnsent = () => false, tellNode?: () => Promise<void>): Element {
  const signOut = async () => {
    const question = lossAtSignOut(hasUnsent());
    if (question && !confirm(question)) return;
    await briefly(tellNode?.());
    await briefly(endPush());
    for (const page of PAGES) localStorage.removeItem(tokenKey(page));
    // The count goes first if it has room, or other tabs could save their messages again.
    const isCounted = countSignOut();
    lockVaults();
    if (!isCounted) countSignOut();
    endSession();
  };
  return button("Sign out", () => void signOut(), { class: "quiet" });
}

function ask(hint: string, problem: unknown, value: string | null, checked: boolean) {
  return new Promise<[string, boolean]>((resolve) => {
    const token = h("input", { id: "token", type: "password", required: true, value });
    const remember = h("input", { type: "checkbox", checked });
    const form = h(
      "form",
      { onsubmit: submitted(() => resolve([token.value.trim(), remember.checked])) },
      h("h1", {}, brand(document.title)),
      h("p", "muted", hint),
      h("label", { for: "token" }, "Token"),
      token,
      problem !== undefined && h("p", { class: "bad", role: "alert" }, sentence(problem)),
      h("label", "check", remember, "Remember on this device"),
      h("button", "primary", "Sign in"),
    );
    document.body.replaceChildren(h("main", "sign-in", form));
    token.focus();
  });
}
