// Keeps what the page needs to start while its node is down: the siblings' addresses, and itself.

import { call } from "../client/http.ts";
import type { Endpoint } from "../client/index.ts";
import { Route } from "../client/route.ts";
import { HOME, store } from "./session.ts";
import { startWorker } from "./worker.ts";

const KEY = `ledgerpost.siblings ${HOME.pathname}`;
/** The siblings for which this tab has loaded again. */
const RELOADED = `ledgerpost.reloaded ${HOME.pathname}`;
const HEALTH_MS = 3000;

let latest: Endpoint | undefined;

const kept = () => localStorage.getItem(KEY)?.split(" ").filter(Boolean) ?? [];

/** For one who has no token yet: the first that is ready of the page's node and its siblings. */
export async function readyNode(): Promise<string> {
  for (const url of kept().length > 0 ? [HOME.href, ...kept()] : []) {
    const health = call(
      { url, token: "none" },
      "health",
      undefined,
      {},
      AbortSignal.timeout(HEALTH_MS),
    );
    if (await health.catch(() => false)) return url;
  }
  return HOME.href;
}

export function withSiblings(endpoint: Endpoint): Endpoint {
  const siblings = kept();
  const onSiblings = (urls: string[]) => {
    store(KEY, urls.join(" "));
    keepPage();
  };
  // A copy is not replaced here, since the node may have been wiped.
  if (siblings.length > 0 && isSecureContext)
    void caches.match(HOME).then((copy) => copy ?? keepPage(), keepPage);
  addEventListener("securitypolicyviolation", renewPolicy);
  return (latest = { ...endpoint, siblings, onSiblings });
}

/** Whether the token that has just been refused may still work on a sibling. */
export const doubtsRefusal = () => !!latest && Route.of(latest).doubtsRefusal;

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
