// Where the page is, and whether this tab is still signed in there.

/** The node's address, with the path that a proxy may have given it. */
export const HOME = new URL(".", location.href);
/** Counts sign-outs. A tab that signed in at another count is signed out, even if it slept. */
export const SIGN_OUTS = `ledgerpost.sign-outs ${HOME.pathname}`;

let hasEnded = false;

export const isSignedIn = () =>
  !hasEnded && sessionStorage.getItem(SIGN_OUTS) === localStorage.getItem(SIGN_OUTS);

/** From now until it has loaded again, this tab shows nothing and saves nothing. */
export function closePage(): void {
  hasEnded = true;
  document.body.replaceChildren();
  location.reload();
}

export const keysUnder = (prefix: string, storage = localStorage) =>
  Object.keys(storage).filter((it) => it.startsWith(prefix));

/** False if the storage is full. */
export function store(key: string, value: string): boolean {
  try {
    localStorage.setItem(key, value);
    return true;
  } catch {
    return false;
  }
}
