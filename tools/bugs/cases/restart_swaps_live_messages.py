"""A stream keeps the order of a sender who waits for each acknowledgement, through one node (P73).

Five stores. One is cut off for 1.2 s from all but the reader's node. Meanwhile Ada's "1" is acknowledged by three others.
Her node is restarted, and can reach that store again, and she sends "2". Her node has forgotten "1", and
streams whose root is that store get "2" first.

--crash kills her node instead of stopping it. --wipe also removes its data folder. --control leaves it running.
"""

import shutil
import signal
import sys
import time
from collections import Counter
from collections.abc import Sequence

from ..drivers.network import Network
from ..drivers.node import Node
from ..drivers.steps import CONTROL, each, need, within


def block(node: Node, others: Sequence[Node]) -> None:
    (node.home / "blocked").write_text("".join(f"{it.address}\n" for it in others))


def send(topics: Sequence[str], text: str) -> None:
    def one(topic: str) -> bool:
        return within(20, lambda: writer.publish(topic, text, key=text)[0] == 201)

    need(all(each(one, topics)), "set-up: a publish was refused")


def trial(store: Node) -> list[str]:
    topics = [f"{store.name}-{n}" for n in range(16)]
    streams = [reader.listen(topic) for topic in topics]
    send(topics, "0")
    time.sleep(2)
    block(store, stores)
    block(writer, [store])
    cut = time.monotonic()
    time.sleep(0.1)
    send(topics, "1")
    if not CONTROL:
        writer.stop(signal.SIGKILL if "--crash" in sys.argv else signal.SIGTERM)
        if "--wipe" in sys.argv:
            shutil.rmtree(writer.home / "data")
        writer.start()
    block(writer, [])
    send(topics, "2")
    time.sleep(max(0, cut + 1.2 - time.monotonic()))
    block(store, [])
    need(within(70, lambda: all(len(it) == 3 for it in streams)), "set-up: a stream lacks a message")
    time.sleep(4)
    return ["".join(message["text"] for message in it) for it in streams]


with Network(("impairment", 'blocked = "blocked"'), ("impairment", 'rtt = "40ms"'), bootstraps=3) as net:
    *stores, writer, reader = net.grow(*["20GB"] * 5, None, None)
    time.sleep(4)
    orders = Counter(order for store in stores for order in trial(store))
    print(dict(orders))
    swapped = orders.total() - orders["012"]
    print(f"{swapped} of {orders.total()} streams swapped two messages of one sender")
    sys.exit(swapped > 0)
