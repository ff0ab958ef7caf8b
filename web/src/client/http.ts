import { disconnected, isRefusal, LedgerpostError, refused } from "./error.ts";
import type { Endpoint } from "./types.ts";

/** A node answers every request within 10 s. */
export const ANSWER_TIMEOUT_MS = 12_000;
/** What both a header and a WebSocket subprotocol can carry. */
const TOKEN = /^[\w!#$%&'*+.^`|~-]+$/;
/** Any engine lets a call have so many. */
const MAX_ARGUMENTS = 8192;

export function checkToken(token: string): void {
  if (!TOKEN.test(token)) {
    throw new LedgerpostError("unauthorized", "that is not a token; check that it is pasted whole");
  }
}

/** The node could not read half of a surrogate pair, nor so say what was wrong with it. */
export const stringify = (request: object) =>
  JSON.stringify(request, (_, value: unknown) =>
    typeof value === "string" ? value.toWellFormed() : value,
  );

export function toBase64(bytes: Uint8Array | number[]): string {
  let text = "";
  for (let at = 0; at < bytes.length; at += MAX_ARGUMENTS) {
    text += Reflect.apply(String.fromCharCode, null, bytes.slice(at, at + MAX_ARGUMENTS));
  }
  return btoa(text);
}

/** Keeps any path of the endpoint, for a node behind a proxy. */
export function locate(endpoint: Endpoint, path: string): URL {
  const url = `${String(endpoint.url).replace(/\/$/, "")}/v1/${path}`;
  if (!URL.canParse(url) || !new URL(url).host) {
    throw new LedgerpostError("invalid", "a node's address looks like http://127.0.0.1:7700");
  }
  return new URL(url);
}

/** A `GET`, or with a `question` a `POST`. Its answer may take any time, while it keeps coming. */
export async function call<T>(
  endpoint: Endpoint,
  path: string,
  question?: object,
  headers: Record<string, string> = {},
  signal?: AbortSignal,
): Promise<T> {
  const { response, body } = await exchange(endpoint, path, question, headers, signal);
  if (!response.ok) throw isRefusal(body) ? refused(body) : disconnected();
  return body as T;
}

/** The same, but it fails only if no JSON comes. */
export async function exchange(
  endpoint: Endpoint,
  path: string,
  question?: object,
  headers: Record<string, string> = {},
  signal?: AbortSignal,
): Promise<{ response: Response; body: unknown }> {
  checkToken(endpoint.token);
  if (signal?.aborted) throw disconnected();
  const abort = new AbortController();
  signal?.addEventListener("abort", () => abort.abort(), abort);
  let timer: ReturnType<typeof setTimeout> | undefined;
  const expectMore = () => {
    clearTimeout(timer);
    timer = setTimeout(() => abort.abort(), ANSWER_TIMEOUT_MS);
  };
  expectMore();
  return fetch(locate(endpoint, path), {
    ...(question && { method: "POST", body: stringify(question) }),
    headers: { ...headers, authorization: `Bearer ${endpoint.token}` },
    signal: abort.signal,
  })
    .then(async (response) => ({ response, body: await readJson(response, expectMore) }))
    .catch(() => Promise.reject(disconnected()))
    .finally(() => {
      clearTimeout(timer);
      abort.abort();
    });
}

async function readJson({ body }: Response, onBytes: () => void): Promise<unknown> {
  const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let part; (part = await reader?.read()) && !part.done; onBytes()) text += part.value;
  return JSON.parse(text);
}
