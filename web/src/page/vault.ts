// What the browser keeps for one account, where no other account and no later visitor finds it.
//
// A name can be given out again, so entries are filed under a mark of the token. A sign-out removes
// them all. What should outlast it has a sealed copy, which only the same token opens.

import { toBase64 } from "../client/http.ts";
import { HOME, isSignedIn } from "./session.ts";

const PLAIN = `ledgerpost.own ${HOME.pathname} `;
const SEALED = `ledgerpost.sealed ${HOME.pathname} `;
/** Starts the names of entries that are not sealed, so that a sign-out loses them. */
export const UNSENT = "unsent ";
const NONCE_BYTES = 12;
/** A browser has no cryptography for a page that came over plain HTTP from another machine. */
const CAN_SEAL = isSecureContext;

const keysUnder = (prefix: string, storage = localStorage) =>
  Object.keys(storage).filter((it) => it.startsWith(prefix));
let sealing: Promise<unknown> = Promise.resolve();
/**
 * By mark, the entries of tokens that the node has turned down. They are kept in memory alone, since
 * only their stamps tell whether unsent messages may have been stored.
 */
const closed = new Map<string, Map<string, string | null>>();

/** The question to ask before a sign-out, if that would lose something. A full storage lacks some. */
export function lossAtSignOut(hasUnsent: boolean): string | undefined {
  const names = keysUnder(PLAIN).map((key) => key.slice(key.indexOf(" ", PLAIN.length) + 1));
  if (hasUnsent || names.some((name) => name.startsWith(UNSENT))) {
    return "Some messages are not stored yet, and signing out discards them. Sign out all the same?";
  }
  if (CAN_SEAL || names.length === 0) return;
  return "Signing out makes this device forget your channels. Sign out all the same?";
}

/** Settles once the sealed copies have every change so far. */
export const whenSealed = () => sealing;

export function emptyVaults(): void {
  keysUnder(PLAIN).forEach((key) => localStorage.removeItem(key));
}

/** Leaves of one token's vault what a sign-out would: the sealed copy. */
export function closeVault(token: string): void {
  const mark = markOf(token);
  const keys = keysUnder(`${PLAIN}${mark} `);
  if (!closed.has(mark))
    closed.set(mark, new Map(keys.map((it) => [it, localStorage.getItem(it)])));
  for (const storage of [localStorage, sessionStorage]) {
    keysUnder(`${PLAIN}${mark} `, storage).forEach((key) => storage.removeItem(key));
  }
}

export class Vault {
  /** Whether a sealing has yet to start, which will take in any change until then. */
  private isSealDue = false;

  private constructor(
    private readonly mark: string,
    private readonly secret?: CryptoKey,
  ) {}

  static async open(token: string): Promise<Vault> {
    const vault = new Vault(markOf(token), CAN_SEAL ? await secretOf(token) : undefined);
    closed.delete(vault.mark);
    // A copy that is damaged, or another token's with the same mark, is as good as none.
    await vault.unseal().catch(() => undefined);
    return vault;
  }

  /** The entry's key in the browser's storage. */
  key(name: string): string {
    return `${PLAIN}${this.mark} ${name}`;
  }

  names(prefix = ""): string[] {
    return keysUnder(this.key(prefix)).map((key) => key.slice(this.key("").length));
  }

  get(name: string): string | undefined {
    const key = this.key(name);
    return closed.get(this.mark)?.get(key) ?? localStorage.getItem(key) ?? undefined;
  }

  /** Removes the entry if there is no `value`. False if the storage is full, or we are signed out. */
  set(name: string, value?: string): boolean {
    if (!this.isOpen) return false;
    if (value === this.get(name)) return true;
    try {
      if (value === undefined) localStorage.removeItem(this.key(name));
      else localStorage.setItem(this.key(name), value);
    } catch {
      return false;
    }
    if (!name.startsWith(UNSENT) && !this.isSealDue) {
      this.isSealDue = true;
      sealing = sealing.then(() => this.seal()).catch(() => undefined);
    }
    return true;
  }

  /** Sets an entry that only this tab has, or removes it if `value` is empty. */
  setForTab(name: string, value: string): void {
    if (value && this.isOpen) sessionStorage.setItem(this.key(name), value);
    else sessionStorage.removeItem(this.key(name));
  }

  private get isOpen(): boolean {
    return isSignedIn() && !closed.has(this.mark);
  }

  private async seal(): Promise<void> {
    this.isSealDue = false;
    if (!this.secret || !this.isOpen) return;
    const lasting = this.names().filter((name) => !name.startsWith(UNSENT));
    const plain = encode(JSON.stringify(lasting.map((name) => [name, this.get(name)])));
    const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
    const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, this.secret, plain);
    localStorage.setItem(SEALED + this.mark, toBase64([...iv, ...new Uint8Array(sealed)]));
  }

  private async unseal(): Promise<void> {
    const copy = localStorage.getItem(SEALED + this.mark);
    if (!this.secret || !copy || this.names().length > 0) return;
    const bytes = Uint8Array.from(atob(copy), (char) => char.charCodeAt(0));
    const [iv, sealed] = [bytes.slice(0, NONCE_BYTES), bytes.slice(NONCE_BYTES)];
    const plain = await crypto.subtle.decrypt({ name: "AES-GCM", iv }, this.secret, sealed);
    const entries = JSON.parse(new TextDecoder().decode(plain)) as [string, string][];
    for (const [name, value] of entries) this.set(name, value);
  }
}

const encode = (text: string) => new TextEncoder().encode(text);

/** Tells tokens apart, and is far too short to give one away. */
function markOf(token: string): string {
  return (encode(token).reduce((mark, byte) => Math.imul(mark, 257) + byte, 0) >>> 0).toString(36);
}

/** With a prefix, since the node keeps the hash of the bare token. */
async function secretOf(token: string): Promise<CryptoKey> {
  const hash = await crypto.subtle.digest("SHA-256", encode(`ledgerpost vault ${token}`));
  return crypto.subtle.importKey("raw", hash, "AES-GCM", false, ["encrypt", "decrypt"]);
}
