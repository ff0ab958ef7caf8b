// The service worker. It shows pushes, opens their messages and keeps the page. It has no token.

import type { RoomNotification } from "../client/rooms.ts";
import { isKept, keepAll, serve } from "./cache.ts";

declare const self: ServiceWorkerGlobalScope;

self.addEventListener("install", () => void self.skipWaiting());

self.addEventListener("message", (event) => event.waitUntil(keepAll()));

self.addEventListener("fetch", (event) => {
  if (isKept(event.request)) event.respondWith(serve(event));
});

self.addEventListener("push", (event) => {
  if (event.data) event.waitUntil(show(event.data.json() as RoomNotification));
});

self.addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(open(String(event.notification.data)));
});

function show({ type, data }: RoomNotification): Promise<void> {
  const [isDirect, isMessage] = [data.kind === "direct", type === "message"];
  const wish = isDirect ? "Would like to write to you" : `Invites you to ${data.room_name}`;
  const title = isMessage && !isDirect ? `${data.from_name} in ${data.room_name}` : data.from_name;
  const options = {
    body: isMessage ? data.text || data.file || "A new message" : wish,
    data: isMessage ? `#message=${data.room}.${data.id}` : "",
    icon: "assets/icon.png",
    // A room shows only its latest.
    tag: data.room,
    renotify: true,
  };
  return self.registration.showNotification(title, options);
}

/** A page that is open is not loaded again, which would end its uploads. */
async function open(link: string): Promise<unknown> {
  const { scope } = self.registration;
  const pages = await self.clients.matchAll({ type: "window", includeUncontrolled: true });
  const page = pages.find(({ url }) => url.split(/[?#]/)[0] === scope);
  if (link) page?.postMessage(link);
  return page?.focus() ?? self.clients.openWindow(scope + link);
}
