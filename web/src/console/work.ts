// Signed work, by kind.

import type { Kind, Peer, Work } from "../client/index.ts";

export const KINDS: Kind[] = ["store", "relay", "send"];
export const KIND_NAMES = { store: "Store", relay: "Relay", send: "Send" };
const NONE: Work = { store: 0, relay: 0, send: 0 };

export const total = (work: Work) => work.store + work.relay + work.send;
export const sum = (values: number[]) => values.reduce((a, b) => a + b, 0);

export function sumWork(all: Work[]): Work {
  const of = (kind: Kind) => sum(all.map((work) => work[kind]));
  return { store: of("store"), relay: of("relay"), send: of("send") };
}

/** A link's last checkpoint, as `node` sees it. What one side owes for, the other gave. */
export function sides(node: string, { id, checkpoint }: Peer) {
  return {
    gave: checkpoint?.owed_by_kind[id] ?? NONE,
    took: checkpoint?.owed_by_kind[node] ?? NONE,
    forgave: checkpoint?.forgiven[node] ?? 0,
    wasForgiven: checkpoint?.forgiven[id] ?? 0,
  };
}
