// Encrypts what the browser keeps, under a key from the token.
//
// The browser's own cryptography would not do. It is missing over plain HTTP, and it makes its caller
// wait, while a message's stamp must be saved before the message leaves.

import { gcmsiv } from "@noble/ciphers/aes.js";
import { scrypt } from "@noble/hashes/scrypt.js";
import { toBase64 } from "../client/http.ts";
import { HOME } from "./session.ts";

/** A token that a node has made cannot be guessed. For one that an operator chose, a guess must be slow. */
const RANDOM = /^[0-9a-f]{48}$/;
const COST = 2 ** 16;
/** This cipher may repeat a nonce. It then shows only that two texts are equal, which a look-up needs. */
const NONCE = new Uint8Array(12);

export const encode = (text: string) => new TextEncoder().encode(text);
export const decode = (bytes: Uint8Array) => new TextDecoder().decode(bytes);
export const fromBase64 = (text: string) => Uint8Array.from(atob(text), (it) => it.charCodeAt(0));

export class Seal {
  /** Tells tokens apart. */
  readonly mark: string;
  private readonly key: Uint8Array;

  constructor(token: string) {
    const cost = { N: RANDOM.test(token) ? 2 : COST, r: 8, p: 1, dkLen: 38 };
    const secret = scrypt(token, `ledgerpost vault ${HOME.href}`, cost);
    [this.key, this.mark] = [secret.slice(0, 32), toBase64(secret.slice(32))];
  }

  close(text: string): string {
    return toBase64(gcmsiv(this.key, NONCE).encrypt(encode(text)));
  }

  /** What is damaged is as good as none. */
  open(sealed: string): string | undefined {
    try {
      return decode(gcmsiv(this.key, NONCE).decrypt(fromBase64(sealed)));
    } catch {
      return undefined;
    }
  }
}
