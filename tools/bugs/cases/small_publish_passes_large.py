"""One connection's publishes leave the node in the order sent (P92).

Five stores and two relays have round trips of 40 ms, with no loss, no jitter and no fault. One WebSocket sends two
messages of 9 kB and a short one to a topic, 10 ms apart, and a stream on the other relay must get them in that order.
But the second waits for the window of large publishes, and the short one leaves before it.
The sender's node is restarted for each trial, since the window begins small. --control sends 3 kB in place of 9."""

import asyncio
import sys
import time

from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.steps import CONTROL, need, within
from ..drivers.websocket import Link, allow_many_files

SIZE, TRIALS = 3000 if CONTROL else 9000, 4


async def send(node: Node, topic: str) -> None:
    link = await Link.open(node)
    for tag, size in enumerate((SIZE, SIZE, 10), 1):
        link.send(type="publish", tag=tag, topic=topic, text=str(tag).ljust(size))
        await asyncio.sleep(0.01)
    answers = [await link.receive() for _ in range(3)]
    link.close()
    need(all(it["type"] == "published" for it in answers), f"set-up: {answers}")


def trial(writer: Node, reader: Node, topic: str) -> str:
    writer.stop()
    writer.start()
    ready(writer)
    need(writer.publish(topic, "before")[0] == 201, "set-up: a publish was refused")
    heard = reader.listen(topic)
    time.sleep(3)
    asyncio.run(send(writer, topic))
    need(within(10, lambda: len(heard) == 3), f"set-up: the stream gave {len(heard)} messages")
    return "".join(it["text"][0] for it in heard)


allow_many_files()
with Network(("impairment", 'rtt = "40ms"'), bootstraps=3) as net:
    *_, writer, reader = net.grow(*["20GB"] * 5, None, None)
    orders = [trial(writer, reader, f"t{n}") for n in range(TRIALS)]
    swapped = sum(it != "123" for it in orders)
    print(f"{swapped} of {TRIALS} streams got one connection's publishes swapped: {orders}")
    sys.exit(swapped > 0)
