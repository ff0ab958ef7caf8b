"""A dead store that shares over 64 spans with its fellows is never excused in the rest, and then blocks their topics.

Six stores of 20 GB and five of 1 TB, whose invitations have serials for their places. Once they have taken those, one
large store dies. It holds nothing that others lack, so within about 12 s it should be excused everywhere. After 30 s
all others lose power, and start again. That must cost no more than the power cut. Instead some spans wait for the dead
store, and refuse pages and publishes, until it is back or an operator gives it up.

--control gives each invitation the usual 8 serials, so that there are fewer spans.
"""

import sys
import time
from collections.abc import Sequence
from typing import Any

from ..drivers.network import Network
from ..drivers.node import Node
from ..drivers.steps import CONTROL, each, need, within

TOPICS = [f"topic{n}" for n in range(200)]


def replica(node: Node) -> Any:
    return (node.status().get("store") or {}).get("replica", {})


def spans(nodes: Sequence[Node]) -> list[int]:
    return [replica(node).get("spans", 0) for node in nodes]


with Network(bootstraps=3) as net:
    small = net.grow(*["20GB"] * 6)
    large = net.grow(*["1000GB"] * 5, serials=8 if CONTROL else 32)
    (relay,) = net.grow(None)
    last, since, began = None, time.monotonic(), time.monotonic()
    while time.monotonic() - since < 15 and time.monotonic() - began < 240:
        if (now := spans(large)) != last:
            last, since = now, time.monotonic()
        if sorted(now)[-2] >= 80:
            break
        time.sleep(1)
    print("spans of the large stores:", spans(large))
    need(CONTROL or sorted(spans(large))[-2] > 70, "set-up: the large stores took too few places")
    need(
        all(it[0] == 201 for it in each(lambda topic: relay.publish(topic, "hello"), TOPICS, 8)),
        "set-up: publishes failed",
    )

    dead = max(large, key=lambda it: replica(it)["spans"])
    dead.crash()
    rest = [it for it in small + large if it is not dead]
    time.sleep(30)
    silent = [it for it in rest if dead.id in replica(it)["silent"]]
    waiting = [it for it in silent if dead.id not in replica(it)["excused"]]
    print(f"after 30 s, {len(waiting)} of its {len(silent)} fellows have not excused it")

    for store in rest:
        store.power_cut()
    for store in rest:
        store.start()
    within(20, lambda: all(it.ready() for it in rest))
    unready = [it for it in rest if not it.ready()]
    for store in unready[:1]:
        print(store.health()[1])
    pages = sum(it[0] != 200 for it in each(lambda topic: relay.page(topic), TOPICS, 200))
    publishes = sum(it[0] != 201 for it in each(lambda topic: relay.publish(topic, "again"), TOPICS, 200))
    print(
        f"20 s after the power cut, {len(unready)} of {len(rest)} stores are not ready; of {len(TOPICS)} topics, {pages} refuse pages and {publishes} publishes"
    )
    sys.exit(1 if unready or pages or publishes else 0)
