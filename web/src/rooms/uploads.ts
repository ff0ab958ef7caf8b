// Our files that are on their way to rooms.

import { hasCode } from "../client/error.ts";
import { PIECE, uploadFile } from "../client/files.ts";
import { button, h } from "../page/dom.ts";
import { sentence } from "../page/format.ts";
import type { Account } from "./account.ts";
import { draw, isPicture, PREVIEW_PX } from "./files.ts";
import type { Place } from "./place.ts";

interface Upload extends Place {
  file: File;
  replyTo?: string;
  done: number;
  stop: AbortController;
  problem?: unknown;
  /** Once its pieces are stored. A try that failed may have worked, so a retry must repeat this. */
  finish?: () => Promise<unknown>;
  /** Settles once it has been sent, or has failed. */
  end?: Promise<void>;
}

export class Uploads {
  private readonly all = new Set<Upload>();
  /** By room. There they go one at a time, and so keep their order. */
  private readonly last = new Map<string, Promise<void>>();

  constructor(private readonly account: Account) {}

  get isBusy(): boolean {
    return [...this.all].some(({ problem }) => !problem);
  }

  hasProblemIn({ room, channel }: Place): boolean {
    return [...this.all].some((it) => it.room === room && it.channel === channel && it.problem);
  }

  add(place: Place, file: File, replyTo?: string): void {
    const upload = { ...place, file, replyTo, done: 0, stop: new AbortController() };
    this.all.add(upload);
    this.enqueue(upload);
  }

  private enqueue(upload: Upload): void {
    upload.problem = undefined;
    const earlierTexts = this.account.outbox(upload.room).last;
    const earlierFiles = this.last.get(upload.room) ?? Promise.resolve();
    upload.end = earlierFiles.then(() => this.send(upload, earlierTexts));
    this.last.set(upload.room, upload.end);
    this.account.changed();
  }

  /** A text may pass a room's files while they are seen to be on their way. Otherwise it waits, as in an outage. */
  heldUpIn(room: string): Promise<unknown> {
    const open = [...this.all].filter((it) => it.room === room && !it.problem);
    const held = !this.account.problem && open.some(({ done }) => done > 0) ? [] : open;
    const cancel = ({ stop }: Upload) =>
      new Promise((done) => stop.signal.addEventListener("abort", done));
    return Promise.all(held.map((it) => Promise.race([it.end, cancel(it)])));
  }

  rows(room: string): Element[] {
    return [...this.all].filter((it) => it.room === room).map((it) => this.row(it));
  }

  private row(upload: Upload): Element {
    const { file, done, problem } = upload;
    const cancel = () => {
      upload.stop.abort();
      this.all.delete(upload);
      this.account.changed();
    };
    const mayRetry = !hasCode(problem, "too_large") && !hasCode(problem, "invalid");
    const retry = () => this.enqueue(upload);
    return h(
      "p",
      "upload",
      h("bdi", "file-name", file.name),
      problem
        ? [
            h("span", { class: "bad", role: "alert" }, sentence(problem)),
            mayRetry && button("Retry", retry),
          ]
        : h("progress", { max: file.size, value: done, "aria-label": "Sent" }),
      button(problem ? "Discard" : "Cancel", cancel, { class: "quiet" }),
    );
  }

  private async send(upload: Upload, earlierTexts: Promise<unknown>): Promise<void> {
    const { room, channel, thread, file, replyTo, stop } = upload;
    const onProgress = (bytes: number) => {
      upload.done = bytes;
      this.account.changed();
    };
    try {
      const preview = await previewOf(file).catch(() => undefined);
      upload.finish ??= await uploadFile(this.account, room, file, {
        name: file.name,
        replyTo,
        channel,
        thread,
        preview,
        onProgress,
        signal: stop.signal,
      });
      await earlierTexts;
      await upload.finish();
      this.all.delete(upload);
    } catch (error) {
      upload.problem = error;
    }
    this.account.changed();
  }
}

async function previewOf(file: File): Promise<Blob | undefined> {
  if (!isPicture(file.name)) return;
  const canvas = await draw(file, PREVIEW_PX);
  for (const quality of [0.8, 0.3]) {
    const jpeg = await new Promise<Blob | null>((done) =>
      canvas.toBlob(done, "image/jpeg", quality),
    );
    if (jpeg && jpeg.size <= PIECE) return jpeg;
  }
}
