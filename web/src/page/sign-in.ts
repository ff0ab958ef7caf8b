// Gets a token from the link, from storage or from the user, and keeps it out of every URL.

import { isTemporary } from "../client/error.ts";
import type { Endpoint } from "../client/index.ts";
import { button, h, submitted } from "./dom.ts";
import { sentence } from "./format.ts";

/** The two pages take different tokens, so each keeps its own. */
const KEY = `ledgerpost.token ${location.pathname}`;

export const brand = (name: string) =>
  h("span", "brand", h("img", { src: "assets/icon.svg", alt: "", width: 22, height: 22 }), name);

/** Resolves with the result of `open` for the first token that it accepts. */
export async function signIn<T>(
  hint: string,
  open: (endpoint: Endpoint) => Promise<T>,
): Promise<T> {
  const linked = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
  // Following a link to the open page changes only the fragment, and loads nothing by itself.
  addEventListener("hashchange", () => location.reload());

  let token = linked ?? sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY);
  let remember = token !== null && token === localStorage.getItem(KEY);
  for (let problem: unknown; ;) {
    if (token !== null) {
      try {
        const opened = await open({ url: new URL(".", location.href), token });
        sessionStorage.setItem(KEY, token);
        if (remember) localStorage.setItem(KEY, token);
        return opened;
      } catch (error) {
        problem = error;
      }
    }
    [token, remember] = await ask(hint, problem, isTemporary(problem) ? token : null, remember);
  }
}

export function signOutButton(): Element {
  const signOut = () => {
    sessionStorage.removeItem(KEY);
    localStorage.removeItem(KEY);
    location.reload();
  };
  return button("Sign out", signOut, { class: "quiet" });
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
