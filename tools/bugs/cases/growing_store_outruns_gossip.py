"""A large store that takes its places in over 16 steps goes on by a ring that no other node accepts yet.

There is no fault, and no message to copy. Three stores of 1 TB have serials for their places, and stores of 20 GB join
one after another. The large ones take their places one or two at a time, which must refuse nothing. But other nodes
take only 16 replacements of one record, and then one a minute, while its author uses it at once. So a large store is
then not ready for up to a minute at a time, and publishes and pages are refused.

--control gives their invitations 16 serials, so that they have fewer steps to take.
"""

import sys
import time
from collections.abc import Sequence
from functools import partial

from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.steps import CONTROL, each, need, within

TOPICS = [f"topic{n}" for n in range(300)]


def spans(nodes: Sequence[Node]) -> list[int]:
    return [(node.status().get("store") or {}).get("replica", {}).get("spans") for node in nodes]


def large_store(net: Network) -> Node:
    """Before each step a store waits for 3 s, and for up to 3 more that its id sets. A short wait only saves time."""
    while int((node := net.add("1000GB", serials=16 if CONTROL else 32)).id[:16], 16) % 3000 > 500:
        pass
    node.start()
    ready(node)
    return node


def refusals(node: Node) -> list[str | None]:
    asks = [ask for it in TOPICS for ask in (partial(node.publish, it, "hello"), partial(node.page, it))]
    return [reply.get("message") for status, reply in each(lambda ask: ask(), asks, 60) if status not in (200, 201)]


with Network(bootstraps=3) as net:
    small = net.grow(*["20GB"] * 4)
    large = [large_store(net) for _ in range(3)]
    (relay,) = net.grow(None)
    began, last, since = time.monotonic(), None, 0.0
    stuck: list[Node] = []
    while not stuck and len(small) < 14 and time.monotonic() - began < 300:
        if (now := spans(large)) != last:
            last, since = now, time.monotonic()
        if time.monotonic() - since > 4.5:
            small += net.grow("20GB")
            since = time.monotonic()
        stuck = [it for it in large if not within(6, it.ready)]
        time.sleep(0.2)
    print(
        f"after {time.monotonic() - began:.0f} s there are {len(small)} small stores, and the large ones keep {spans(large)} spans"
    )
    need(CONTROL or stuck or min(spans(large)) > 80, "set-up: the large stores took too few places")

    began, store = time.monotonic() - 6, (stuck or large)[0]
    print(store.health()[1])
    own, others = each(refusals, [store, relay])
    print(*set(own + others), sep="\n")
    within(90, store.ready)
    unready = time.monotonic() - began if stuck else 0
    print(
        f"with no fault, a large store was not ready for {unready:.0f} s; of {2 * len(TOPICS)} requests, {len(own)} were refused through it and {len(others)} through a relay"
    )
    sys.exit(1 if stuck or own or others else 0)
