// Keeps what the page needs to start while its node is down: the siblings' addresses, and itself.

import type { Endpoint } from "../client/index.ts";
import { HOME, store } from "./session.ts";
import { startWorker } from "./worker.ts";

const KEY = `ledgerpost.siblings ${HOME.pathname}`;
/** The siblings for which this tab has loaded again. */
const RELOADED = `ledgerpost.reloaded ${HOME.pathname}`;

export function withSiblings(endpoint: Endpoint): Endpoint {
  const siblings = localStorage.getItem(KEY)?.split(" ").filter(Boolean);
  const onSiblings = (urls: string[]) => {
    store(KEY, urls.join(" "));
    keepPage();
  };
  if (siblings?.length) keepPage();
  addEventListener("securitypolicyviolation", renewPolicy);
  return { ...endpoint, siblings, onSiblings };
}

/** A page may call only the siblings that its node had as it loaded. The worker's copy has the latest. */
function renewPolicy({ blockedURI }: SecurityPolicyViolationEvent): void {
  const known = localStorage.getItem(KEY) ?? "";
  const isSibling = known.split(" ").some((it) => it && blockedURI.startsWith(new URL(it).origin));
  if (!isSibling || !isSecureContext || sessionStorage.getItem(RELOADED) === known) return;
  void caches.match(HOME).then((copy) => {
    if (!copy || sessionStorage.getItem(RELOADED) === known) return;
    sessionStorage.setItem(RELOADED, known);
    location.reload();
  });
}

/** A browser allows no worker over plain HTTP, beyond loopback. */
function keepPage(): void {
  startWorker().then(
    ({ active }) => active?.postMessage("keep the page"),
    () => undefined,
  );
}
