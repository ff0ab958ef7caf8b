// Makes a user for one who has followed an operator's sign-up link, or a new token for a reset link.

import { call } from "../client/http.ts";
import { check, checkbox, copyable } from "../page/dialog.ts";
import { h, render, submitted, type Child } from "../page/dom.ts";
import { sentence } from "../page/format.ts";
import { HOME } from "../page/session.ts";
import { readyNode } from "../page/siblings.ts";
import { brand, offerToken, remembersToken } from "../page/sign-in.ts";

const RESET = "You keep your account and rooms. All your earlier tokens and devices stop working.";

interface Options {
  isReset?: boolean;
  join?: string;
  /** Whose account a reset opens, as its link says. */
  user?: string | null;
}

/** Resolves once the sign-in that follows has a token to use. */
export async function signUp(
  code: string,
  { isReset = false, join, user }: Options = {},
): Promise<void> {
  const name = h("input", { id: "name", required: true, dir: "auto" });
  const alert = h("p", { class: "bad", role: "alert" });
  // The link is used up once the node has answered, so a reload must find the token.
  const key = `ledgerpost.signed-up ${HOME.pathname} ${code}`;
  let token = sessionStorage.getItem(key) ?? undefined;
  // If an answer is lost, a try with the same id and name gets it again.
  const id = sessionStorage.getItem(`${key} id`) ?? randomId();
  sessionStorage.setItem(`${key} id`, id);
  const invited =
    join &&
    h(
      "p",
      "muted",
      "You also join a room, whose members will see your name. ",
      h("a", { href: `#join=${encodeURIComponent(join)}` }, "I have a token already."),
    );
  const whose =
    user && h("p", {}, "This link is for ", h("bdi", {}, user), ". If that is not you, stop here.");
  let tries = 0;
  while (!token) {
    const trust = h(
      "p",
      "muted",
      "This node's operator can read all that you read and write here.",
    );
    if (isReset) await ask("Get a new token", whose, h("p", "muted", RESET), alert);
    else
      await ask("Sign up", trust, invited, h("label", { for: "name" }, "Your name"), name, alert);
    // Only the node that may have taken a try can repeat its answer.
    const endpoint = {
      url: sessionStorage.getItem(`${key} node`) ?? (await readyNode()),
      token: "none",
    };
    sessionStorage.setItem(`${key} node`, endpoint.url);
    const headers = { "ledgerpost-try": `${id}/${++tries}` };
    token = await call<{ token: string }>(
      endpoint,
      "chat/sign_up",
      isReset ? { code } : { code, name: name.value, join },
      headers,
    )
      .then((answer) => answer.token)
      .catch((error: unknown) => void render(alert, sentence(error)));
  }
  sessionStorage.setItem(key, token);
  const remember = checkbox(true);
  await ask(
    "Continue",
    h("p", {}, "Keep this token. You sign in with it, and it cannot be shown again."),
    copyable("Your token", token),
    remembersToken() && h("p", "warn", "This device will forget the token that it remembers now."),
    check("Remember on this device", remember),
  );
  offerToken(token, remember.checked);
  for (const it of [key, `${key} id`, `${key} node`]) sessionStorage.removeItem(it);
}

function randomId(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(8));
  return Array.from(bytes, (it) => it.toString(16).padStart(2, "0")).join("");
}

function ask(label: string, ...content: Child[]): Promise<void> {
  return new Promise((resolve) => {
    const fields = [h("h1", {}, brand(document.title)), content, h("button", "primary", label)];
    const form = h("form", { onsubmit: submitted(resolve) }, fields);
    document.body.replaceChildren(h("main", "sign-in", form));
    form.querySelector("input")?.focus();
  });
}
