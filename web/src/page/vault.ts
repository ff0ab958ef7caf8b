// What the browser keeps for one account, where no other account and no later visitor finds it.
//
// A name can be given out again, so entries are filed under a mark of the token. Their names and values
// are sealed as they are written, so a tab may end in any way. A sign-out removes only unsent messages.

import { moveOldVault, PLAIN, plainPrefix } from "./old-vault.ts";
import { Seal } from "./seal.ts";
import { HOME, isSignedIn, keysUnder, store } from "./session.ts";

const VAULTS = `ledgerpost.vault.v2 ${HOME.pathname} `;
/** Holds room for a sign-out to be counted, though the storage fills. */
const RESERVE = `ledgerpost.room-for-a-sign-out ${HOME.pathname}`;
/** Starts the names of unsent messages. They are random and not sealed, so that any sign-out finds them. */
export const UNSENT = "unsent ";

const isUnsent = (key: string) => key.split(" ")[3] === UNSENT.trim();
const remove = (keys: string[], storage = localStorage) =>
  keys.forEach((key) => storage.removeItem(key));

/** The question to ask before a sign-out, if that would lose something. A full storage lacks some. */
export function lossAtSignOut(hasUnsent: boolean): string | undefined {
  const old = keysUnder(PLAIN);
  if (hasUnsent || [...keysUnder(VAULTS), ...old].some(isUnsent)) {
    return "Some messages are not stored yet, and signing out discards them. Sign out all the same?";
  }
  // Over plain HTTP, earlier releases made no sealed copy.
  if (isSecureContext || old.length === 0) return;
  return "Signing out makes this device forget another user's topics. Sign out all the same?";
}

export function lockVaults(): void {
  remove([...keysUnder(VAULTS).filter(isUnsent), ...keysUnder(PLAIN), RESERVE]);
}

/** Leaves of one token's vault what a sign-out would. */
export function closeVault(token: string): void {
  remove(keysUnder(prefixOf(new Seal(token)) + UNSENT));
  for (const storage of [localStorage, sessionStorage]) {
    remove(keysUnder(plainPrefix(token), storage), storage);
  }
}

const prefixOf = ({ mark }: Seal) => `${VAULTS}${mark} `;

export class Vault {
  private readonly seal: Seal;
  private readonly prefix: string;
  /** A tab's own entries lie beside its token, and end with it, so they are not sealed. */
  private readonly tabPrefix: string;

  /** `merge` makes one value of ours and of the one that an earlier release has under the same name. */
  constructor(
    token: string,
    private readonly merge: (name: string, ours: string, old: string) => string,
  ) {
    this.seal = new Seal(token);
    [this.prefix, this.tabPrefix] = [prefixOf(this.seal), plainPrefix(token)];
    moveOldVault(token, (name, value) => this.takeOver(name, value));
    store(RESERVE, "");
  }

  /** The names of unsent messages, without their start. */
  get unsent(): string[] {
    const start = this.prefix + UNSENT;
    return keysUnder(start).map((key) => key.slice(start.length));
  }

  get(name: string): string | undefined {
    const sealed = localStorage.getItem(this.key(name));
    return sealed ? this.seal.open(sealed) : undefined;
  }

  /** Removes the entry if there is no `value`. False if the storage is full, or we are signed out. */
  set(name: string, value?: string): boolean {
    if (!isSignedIn()) return false;
    if (value !== undefined) return store(this.key(name), this.seal.close(value));
    localStorage.removeItem(this.key(name));
    return true;
  }

  /** Like `set`, for an earlier release's entry. Its tab may have written it after an earlier move. */
  takeOver(name: string, old: string): boolean {
    const ours = this.get(name);
    return this.set(name, ours === undefined ? old : this.merge(name, ours, old));
  }

  /** Calls `changed` with the rest of its name when another tab writes an entry that has this `start`. */
  watch(start: string, changed: (rest: string, isRemoved: boolean) => void): void {
    addEventListener("storage", ({ key, newValue }) => {
      if (!key?.startsWith(this.prefix)) return;
      const filed = key.slice(this.prefix.length);
      const name = isUnsent(key) ? filed : this.seal.open(filed);
      if (name?.startsWith(start)) changed(name.slice(start.length), newValue === null);
    });
  }

  /** The names of this tab's own entries that have this `start`. */
  namesForTab(start: string): string[] {
    return keysUnder(this.tabPrefix + start, sessionStorage).map((key) =>
      key.slice(this.tabPrefix.length),
    );
  }

  getForTab(name: string): string | undefined {
    return sessionStorage.getItem(this.tabPrefix + name) ?? undefined;
  }

  /** Sets an entry that only this tab has, or removes it if `value` is empty. */
  setForTab(name: string, value: string): void {
    if (value && isSignedIn()) sessionStorage.setItem(this.tabPrefix + name, value);
    else sessionStorage.removeItem(this.tabPrefix + name);
  }

  private key(name: string): string {
    return this.prefix + (name.startsWith(UNSENT) ? name : this.seal.close(name));
  }
}
