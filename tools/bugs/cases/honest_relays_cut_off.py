"""Honest relays must not be blamed, throttled or cut off because a store's own uplink is full.

Five stores have `uplink = "10Mbit/s"`, as in docs/operating.md. 24 unchanged relays of members each have one stream of
one topic, and are cut off while 6,000 messages of 1 KB are published there. Then the cut heals, and nothing more is
published. For 130 s the stores' accounts are watched. A stream that ends is resumed after a second. Then all streams
are closed, and after 20 s of calm each relay makes a few small requests for 25 s, to show whether the blame lasts.
Half of the relays have published before, and so have a better class. The bug shows in most runs, not in all.
With --control the uplinks have 200 Mbit/s.
"""

import asyncio
import sys
import time
from collections import Counter
from collections.abc import Sequence
from typing import Any

from ..drivers.api import Json
from ..drivers.cluster import Cluster, cluster
from ..drivers.history import fill
from ..drivers.node import Node
from ..drivers.steps import CONTROL, each, need
from ..drivers.websocket import Link, allow_many_files

RELAYS, COUNT, SIZE, SECONDS = 24, 6000, 1000, 130
uplink = "200Mbit/s" if CONTROL else "10Mbit/s"


def sent(net: Cluster) -> int:
    return sum(store.call("GET", "/v1/status")[1]["counters"]["wire_bytes_sent"] for store in net.stores)


async def listen(link: Link, cursor: str, got: set[str], errors: Counter[tuple[str, str]]) -> None:
    while answer := await link.receive():
        cursor = answer.get("cursor", cursor)
        if answer["type"] == "event":
            got.add(answer["message"]["id"])
        elif answer["type"] == "error":
            errors[answer["error"], answer["message"]] += 1
            await asyncio.sleep(1)
            link.send(type="subscribe", tag=1, topic="news", after=cursor)


async def main(net: Cluster, writer: Node, relays: Sequence[Node]) -> bool:
    tasks, links = [], []
    errors: Counter[tuple[str, str]] = Counter()
    gots: list[set[str]] = [set() for _ in relays]
    fill(relays[::2], [f"earlier{n}" for n in range(25)], 50 * RELAYS)
    for relay, got in zip(relays, gots):
        links.append(link := await Link.open(relay))
        link.send(type="subscribe", tag=1, topic="news")
        first = await link.receive()
        need(first["type"] == "subscribed", f"set-up: {first}")
        tasks.append(asyncio.create_task(listen(link, first["cursor"], got, errors)))
    net.control("partition", *relays)
    await asyncio.sleep(1)

    def publish(n: int) -> Any:
        for _ in range(50):
            status, reply = writer.publish("news", "x" * SIZE, key=str(n))
            if status == 201:
                return reply["id"]
            time.sleep(0.2)
        sys.exit(f"set-up: a publish got {status} {reply}")

    acked = set(await asyncio.to_thread(each, publish, range(COUNT), 8))
    await asyncio.sleep(8)
    before, began = sent(net), time.monotonic()
    punished: dict[str, tuple[float, Json]] = {}
    net.control("heal")
    while time.monotonic() - began < SECONDS:
        await asyncio.sleep(2)
        for peers in await asyncio.to_thread(each, Node.peers, net.stores):
            for peer in peers.values():
                if peer["blamed"] or peer["throttled_total"] or peer["refused_total"]:
                    punished.setdefault(peer["id"], (time.monotonic() - began, peer))
        if all(got >= acked for got in gots):
            break
    need(not any(task.done() for task in tasks), "set-up: a connection broke")
    took, wasted = time.monotonic() - began, sent(net) - before
    for link, task in zip(links, tasks):
        task.cancel()
        link.close()
    await asyncio.sleep(20)
    calm = time.monotonic()
    statuses: Counter[int] = Counter()
    while time.monotonic() - calm < 25:
        statuses.update(each(lambda relay: relay.publish("other", "hello")[0], relays))
        statuses.update(each(lambda relay: relay.page("other", limit=1)[0], relays))
        time.sleep(1)
    left = [peer for peers in each(Node.peers, net.stores) for peer in peers.values() if peer["blamed"]]
    print(
        f"45 s after the load: {len(left)} accounts are still blamed, {dict(Counter(peer['standing'] for peer in left))}; small requests got {dict(statuses)}"
    )
    for at, peer in list(punished.values())[:3]:
        print(
            f"after {at:.0f} s, {peer['operator_name']} is {peer['standing']}, with {'a' if peer['checkpoint'] else 'no'} checkpoint: {peer['reason']}"
        )
    print(*(f"{count} x {code}: {text}" for (code, text), count in errors.items()), sep="\n")
    for_debt = sum(count for (code, _), count in errors.items() if code in ("throttled", "over_quota"))
    delivered = sum(map(len, gots))
    print(
        f"in {took:.0f} s after the heal, {len(punished)} of {RELAYS} honest relays were blamed or throttled, and their users were refused for debt {for_debt} times; the stores sent {wasted // 10**6} MB to make {delivered} of {RELAYS * COUNT} deliveries"
    )
    return bool(punished or for_debt)


allow_many_files()
with cluster(f"--nodes {6 + RELAYS} --stores 5 --set uplink={uplink}") as net:
    sys.exit(asyncio.run(main(net, net.relays[0], net.relays[1:])))
