// What releases up to 0.3.0 kept in the browser: plain entries until a sign-out, and one sealed copy.

import { gcm } from "@noble/ciphers/aes.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { decode, encode, fromBase64 } from "./seal.ts";
import { HOME, keysUnder } from "./session.ts";

export const PLAIN = `ledgerpost.own ${HOME.pathname} `;
const SEALED = `ledgerpost.sealed ${HOME.pathname} `;
const NONCE_BYTES = 12;

export const plainPrefix = (token: string) => `${PLAIN}${markOf(token)} `;

/** Hands each entry to `keep`, and removes it unless that says that it has no room. */
export function moveOldVault(token: string, keep: (name: string, value: string) => boolean): void {
  const [prefix, copy] = [plainPrefix(token), SEALED + markOf(token)];
  const keys = keysUnder(prefix);
  const move = (key: string) => {
    const value = localStorage.getItem(key);
    const isKept = value === null || keep(key.slice(prefix.length), value);
    if (isKept) localStorage.removeItem(key);
    return isKept;
  };
  const kept = keys.length > 0 ? keys.map(move) : unseal(token, copy).map((it) => keep(...it));
  if (kept.every(Boolean)) localStorage.removeItem(copy);
}

function unseal(token: string, key: string): [name: string, value: string][] {
  try {
    const bytes = fromBase64(localStorage.getItem(key) ?? "");
    const cipher = gcm(sha256(encode(`ledgerpost vault ${token}`)), bytes.slice(0, NONCE_BYTES));
    return JSON.parse(decode(cipher.decrypt(bytes.slice(NONCE_BYTES)))) as [string, string][];
  } catch {
    return [];
  }
}

function markOf(token: string): string {
  return (encode(token).reduce((mark, byte) => Math.imul(mark, 257) + byte, 0) >>> 0).toString(36);
}
