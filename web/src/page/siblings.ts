// Keeps what the page needs to start while its node is down: the siblings' addresses, and itself.

import type { Endpoint } from "../client/index.ts";
import { HOME, store } from "./session.ts";
import { startWorker } from "./worker.ts";

const KEY = `ledgerpost.siblings ${HOME.pathname}`;

export function withSiblings(endpoint: Endpoint): Endpoint {
  const siblings = localStorage.getItem(KEY)?.split(" ").filter(Boolean);
  const onSiblings = (urls: string[]) => {
    store(KEY, urls.join(" "));
    keepPage();
  };
  if (siblings?.length) keepPage();
  return { ...endpoint, siblings, onSiblings };
}

/** A browser allows no worker over plain HTTP, beyond loopback. */
function keepPage(): void {
  startWorker().then(
    ({ active }) => active?.postMessage("keep the page"),
    () => undefined,
  );
}
