"""A stream that has missed messages must catch up, also where its keepers have slow uplinks.

Five stores have `uplink = "1Mbit/s"`. A relay with one stream is cut off while 3,000 messages of 1 KB are published.
Then the cut heals, one more message is published, and the network is otherwise idle. One uplink sends that backlog in
25 s, and the stream gets 120 s. Afterwards the same relay reads the same messages in pages of 50, for comparison.
With --control the uplinks have 8 Mbit/s.
"""

import asyncio
import sys
import time

from ..drivers.cluster import Cluster, cluster
from ..drivers.history import fill
from ..drivers.node import Node
from ..drivers.steps import CONTROL, need, within
from ..drivers.websocket import Link, allow_many_files

COUNT, SIZE, PATIENCE = 3000, 1000, 120
uplink = "8Mbit/s" if CONTROL else "1Mbit/s"


def sent(net: Cluster) -> int:
    return sum(store.call("GET", "/v1/status")[1]["counters"]["wire_bytes_sent"] for store in net.stores)


async def listen(link: Link, got: set[str], notices: list[str]) -> None:
    while answer := await link.receive():
        need(answer["type"] != "error", f"set-up: the stream ended with {answer}")
        if answer["type"] == "event":
            got.add(answer["message"]["id"])
        elif answer["type"] == "notice":
            notices.append(answer.get("message", "live"))


async def main(net: Cluster, writer: Node, reader: Node) -> bool:
    link, notices = await Link.open(reader), ["nothing"]
    got: set[str] = set()
    link.send(type="subscribe", tag=1, topic="news")
    first = await link.receive()
    need(first["type"] == "subscribed", f"set-up: {first}")
    task = asyncio.create_task(listen(link, got, notices))
    net.control("partition", reader)
    await asyncio.sleep(1)
    acked = await asyncio.to_thread(fill, [writer], ["news"], COUNT, SIZE)
    await asyncio.sleep(5)
    before, began, moved, count = sent(net), time.monotonic(), 0.0, 0
    net.control("heal")
    await asyncio.sleep(5)
    acked |= fill([writer], ["news"], 1)
    while (took := time.monotonic() - began) < PATIENCE and not got >= set(acked):
        if len(got) > count:
            moved, count = took, len(got)
        await asyncio.sleep(0.1)
    need(not task.done(), "set-up: the connection broke")
    wasted = sent(net) - before
    link.close()
    task.cancel()
    await asyncio.sleep(10)

    cursor, began = first["cursor"], time.monotonic()
    paged: set[str] = set()
    while not paged >= set(acked) and time.monotonic() - began < 50:
        page = reader.page("news", after=cursor, limit=50)[1]
        cursor = page.get("newer", cursor)
        paged.update(message["id"] for message in page.get("messages", []))
    print(f"the stream last said: {notices[-1]}; all stores are ready: {all(store.ready() for store in net.stores)}")
    print(
        f"{took:.0f} s after the heal the stream has {len(got)} of {len(acked)} messages, the last after {moved:.0f} s, for which the stores sent {wasted // 10**6} MB; pages bring {len(paged)} in {time.monotonic() - began:.0f} s"
    )
    return not got >= set(acked)


allow_many_files()
with cluster("--nodes 7 --stores 5") as net:
    for store in net.stores:
        config = store.config
        lines = [line for line in config.read_text().splitlines() if not line.startswith("uplink")]
        config.write_text("\n".join([f'uplink = "{uplink}"', *lines]))
        store.kill()
        store.start()
        need(within(30, store.ready), "set-up: a store did not restart")
    time.sleep(2)
    sys.exit(asyncio.run(main(net, *net.relays)))
