// Starts the service worker.

import { HOME } from "./session.ts";

declare const trustedTypes: { createPolicy<Rules>(name: string, rules: Rules): Rules } | undefined;

/** The content policy allows one such policy, so taking its name leaves none for other scripts. */
const rules = { createScriptURL: (name: "worker.js") => new URL(name, HOME).href };
const policy =
  typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("worker", rules);

export async function startWorker(): Promise<ServiceWorkerRegistration> {
  await navigator.serviceWorker.register(policy.createScriptURL("worker.js"));
  return navigator.serviceWorker.ready;
}
