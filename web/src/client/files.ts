// Sends and fetches the files of rooms, a few pieces at a time.

import { Client } from "./client.ts";
import type { Label } from "./community.ts";
import { isTemporary, leavesDoubt, LedgerpostError, unconfirmed } from "./error.ts";
import { toBase64 } from "./http.ts";
import { pause } from "./link.ts";
import type { RoomMessage, Rooms } from "./rooms.ts";

export const PIECE = 64_000;
/** More would hold up the other calls of a connection on a slow line. */
const PIECES_AT_ONCE = 8;
/** Another goes along only once a piece has taken less than this. */
const QUICK_MS = 500;
/** How long one call is retried. */
const PATIENCE_MS = 60_000;

type Caller = Pick<Rooms, "call">;

export interface Transfer {
  /** Hears how many bytes are done. */
  onProgress?: (bytes: number) => void;
  signal?: AbortSignal;
}

export interface FileOptions extends Transfer, Label {
  name: string;
  text?: string;
  replyTo?: string;
  /** A JPEG of at most one piece. */
  preview?: Blob;
}

export async function sendFile(
  rooms: Caller,
  room: string,
  file: Blob,
  options: FileOptions,
): Promise<RoomMessage> {
  return (await uploadFile(rooms, room, file, options))();
}

/** Stores the pieces, and returns what sends the message. Calling that again sends no second one. */
export async function uploadFile(
  rooms: Caller,
  room: string,
  file: Blob,
  options: FileOptions,
): Promise<() => Promise<RoomMessage>> {
  const [{ name, text, replyTo: reply_to, channel, thread, via, signal }, { size }] = [
    options,
    file,
  ];
  const upload = async (part: Blob, offset: number) => {
    const data = toBase64(new Uint8Array(await part.arrayBuffer()));
    return (await insist(() => rooms.call("upload", { room, name, size, offset, data }), signal))
      .piece;
  };
  // It goes first, so that the node sees whether the file fits in the quota beside it.
  const preview = options.preview && (await upload(options.preview, 0));
  const pieces = await eachPiece(Math.ceil(size / PIECE), options, async (index) => {
    const part = file.slice(index * PIECE, (index + 1) * PIECE);
    return [await upload(part, index * PIECE), part.size];
  });
  const key = Client.freshKey();
  let mayBeStored = false;
  const message = { room, name, pieces, preview, text, key, reply_to, channel, thread, via };
  const send = () =>
    rooms.call("send_file", message, { signal }).catch((error: unknown) => {
      mayBeStored ||= error instanceof LedgerpostError && leavesDoubt(error);
      throw error;
    });
  return () =>
    insist(send, signal).catch((error: unknown) => {
      throw mayBeStored && error instanceof LedgerpostError ? unconfirmed(error) : error;
    });
}

/** Its type is one that no browser shows as a page, whatever it holds. */
export async function fetchFile(
  rooms: Caller,
  { room, id, file }: RoomMessage,
  transfer: Transfer = {},
): Promise<Blob> {
  if (!file) throw new LedgerpostError("not_found", "that message has no file");
  const parts = await eachPiece(file.pieces, transfer, async (piece) => {
    const download = () => rooms.call("download", { room, message: id, piece });
    const text = atob((await insist(download, transfer.signal)).data);
    return [new Uint8Array(text.length).map((_, at) => text.charCodeAt(at)), text.length];
  });
  return new Blob(parts, { type: "application/octet-stream" });
}

async function eachPiece<T>(
  count: number,
  { onProgress }: Transfer,
  work: (index: number) => Promise<[result: T, bytes: number]>,
): Promise<T[]> {
  const [results, running]: [T[], Promise<[T, number]>[]] = [[], []];
  let [width, done] = [1, 0];
  const timed = async (index: number) => {
    const start = performance.now();
    const result = await work(index);
    const isQuick = performance.now() - start < QUICK_MS;
    width = isQuick ? Math.min(width + 1, PIECES_AT_ONCE) : Math.max(width - 1, 1);
    return result;
  };
  for (;;) {
    while (running.length < width && results.length + running.length < count) {
      const piece = timed(results.length + running.length);
      // Its failure is thrown in its turn, unless an earlier one's is.
      piece.catch(() => undefined);
      running.push(piece);
    }
    const next = await running.shift();
    if (!next) return results;
    results.push(next[0]);
    done += next[1];
    onProgress?.(done);
  }
}

/** Retries what is refused for now. A quota does not pass so soon. */
export async function insist<T>(call: () => Promise<T>, signal?: AbortSignal): Promise<T> {
  for (let failures = 0, start = performance.now(); ; await pause(failures++)) {
    signal?.throwIfAborted();
    try {
      return await call();
    } catch (error) {
      const mayPass = isTemporary(error) && error.code !== "over_quota";
      if (!mayPass || performance.now() - start + 1000 * error.retryAfter > PATIENCE_MS)
        throw error;
    }
  }
}
