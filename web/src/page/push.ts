// This browser's subscription to Web Push.

import { HOME } from "./session.ts";
import { startWorker } from "./worker.ts";

export const CAN_PUSH = "serviceWorker" in navigator && "PushManager" in window;

const registration = async () =>
  CAN_PUSH
    ? (await navigator.serviceWorker.getRegistrations()).find(({ scope }) => scope === HOME.href)
    : undefined;

export const currentPush = async () => (await registration())?.pushManager.getSubscription();

/** It is always a new one, since an old one may bring another account's notifications. */
export async function startPush(applicationServerKey: string): Promise<PushSubscription> {
  const { pushManager } = await startWorker();
  await endPush();
  return pushManager.subscribe({ userVisibleOnly: true, applicationServerKey });
}

/** Also takes away the notifications that are showing. */
export async function endPush(): Promise<void> {
  await (await currentPush())?.unsubscribe();
  (await (await registration())?.getNotifications())?.forEach((it) => it.close());
}

/** `open` gets the link of a message whose notification has been clicked. */
export function onNotificationClick(open: (link: string) => void): void {
  if (CAN_PUSH) navigator.serviceWorker.onmessage = ({ data }) => open(String(data));
}
