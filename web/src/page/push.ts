// This browser's subscription to Web Push.

import { HOME } from "./session.ts";

declare const trustedTypes: { createPolicy<Rules>(name: string, rules: Rules): Rules } | undefined;

/** The content policy allows one such policy, so taking its name leaves none for other scripts. */
const rules = { createScriptURL: (name: "worker.js") => new URL(name, HOME).href };
const policy =
  typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("worker", rules);

export const CAN_PUSH = "serviceWorker" in navigator && "PushManager" in window;

const registration = async () =>
  CAN_PUSH
    ? (await navigator.serviceWorker.getRegistrations()).find(({ scope }) => scope === HOME.href)
    : undefined;

export const currentPush = async () => (await registration())?.pushManager.getSubscription();

/** It is always a new one, since an old one may bring another account's notifications. */
export async function startPush(applicationServerKey: string): Promise<PushSubscription> {
  const { pushManager } = await navigator.serviceWorker.register(
    policy.createScriptURL("worker.js"),
  );
  await navigator.serviceWorker.ready;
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
