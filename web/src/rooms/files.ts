// A message's file: its preview, and fetching it. Its bytes only ever become pixels or a download.

import { fetchFile, insist } from "../client/files.ts";
import { Dialog } from "../page/dialog.ts";
import { button, h, type Child } from "../page/dom.ts";
import { bytes } from "../page/format.ts";
import type { Account } from "./account.ts";
import type { Row } from "./timeline.ts";

export const PREVIEW_PX = 480;
const PICTURE_PX = 2048;
/** A browser has begun to save a file by then. */
const SAVE_MS = 60_000;

/** By message. Empty until it has come. */
const previews = new WeakMap<Row, string>();

export const isPicture = (name: string) => /\.(jpe?g|png|gif|webp|avif|bmp)$/i.test(name);

/** The picture on white, with neither side longer than `most`. */
export async function draw(picture: Blob, most: number): Promise<HTMLCanvasElement> {
  const bitmap = await createImageBitmap(picture);
  const scale = Math.min(1, most / Math.max(bitmap.width, bitmap.height));
  const side = (pixels: number) => Math.max(1, Math.round(pixels * scale));
  const [width, height] = [side(bitmap.width), side(bitmap.height)];
  const canvas = h("canvas", { class: "picture", width, height });
  const context = canvas.getContext("2d");
  if (!context) throw new Error("this browser cannot draw it");
  context.fillStyle = "white";
  context.fillRect(0, 0, width, height);
  context.drawImage(bitmap, 0, 0, width, height);
  bitmap.close();
  return canvas;
}

export function attachment(account: Account, message: Row): Child {
  const { file } = message;
  if (!file) return;
  if (file.preview && !previews.has(message)) {
    loadPreview(account, message).catch(() => previews.delete(message));
  }
  const src = previews.get(message);
  const label = [
    file.preview && h("span", "preview", src && h("img", { src, alt: "" })),
    h("bdi", "file-name", file.name),
    h("small", "muted", bytes(file.size)),
  ];
  return button(label, () => open(account, message, file), { class: "file" });
}

async function loadPreview(account: Account, message: Row): Promise<void> {
  previews.set(message, "");
  const { data } = await insist(() =>
    account.call("preview", { room: message.room, message: message.id }),
  );
  const image = h("img", { src: `data:image/jpeg;base64,${data}` });
  await new Promise((onload) => Object.assign(image, { onload }));
  // A few bytes can claim gigabytes of pixels, which are made only once they are shown.
  if (Math.max(image.naturalWidth, image.naturalHeight) > 2 * PREVIEW_PX) return;
  previews.set(message, image.src);
  message.revision = (message.revision ?? 0) + 1;
  account.changed();
}

function open(
  account: Account,
  message: Row,
  { name, size }: { name: string; size: number },
): void {
  const progress = h("progress", { max: size, value: 0, "aria-label": "Fetched" });
  const dialog = new Dialog(name, progress);
  account.watch(message, dialog.closed, () => dialog.close());
  void dialog.run(async () => {
    const onProgress = (done: number) => (progress.value = done);
    const blob = await fetchFile(account, message, { onProgress, signal: dialog.closed });
    const picture = isPicture(name) && (await draw(blob, PICTURE_PX).catch(() => undefined));
    dialog.closed.throwIfAborted();
    if (picture)
      return dialog.show(
        picture,
        button("Save", () => save(blob, name)),
      );
    save(blob, name);
    dialog.close();
  });
}

function save(blob: Blob, name: string): void {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), SAVE_MS);
}
