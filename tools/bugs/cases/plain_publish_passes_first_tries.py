""" "One connection's publishes leave the node in the order sent" (api.md).

A calm network with no loss. One WebSocket sends three publishes, 5 ms apart, 20 times over: two with `first_try`, and one
without. A reader on another node must get them in order. With --control none has `first_try`.
"""

import asyncio
import itertools
import sys
import time

import aiohttp

from ..drivers.cluster import cluster
from ..drivers.node import Node
from ..drivers.steps import CONTROL, need, within


async def send(node: Node) -> None:
    async with (
        aiohttp.ClientSession() as session,
        session.ws_connect(f"{node.api}/v1/ws", headers={"Authorization": f"Bearer {node.token}"}) as socket,
    ):
        await socket.receive_json()
        for n in range(60):
            stamp, first = {"sent_at": time.time_ns() // 1000, "salt": n}, n % 3 < 2 and not CONTROL
            await socket.send_json(
                {"type": "publish", "tag": n + 1, "topic": "t", "text": str(n), "stamp": stamp, "first_try": first}
            )
            await asyncio.sleep(0.005)
            for _ in range(3 * (n % 3 == 2)):
                need((answer := await socket.receive_json())["type"] == "published", f"set-up: {answer}")


with cluster("--nodes 5 --stores 3 --rtt-ms 40") as net:
    a, b = net.relays
    heard = b.listen("t")
    time.sleep(3)
    asyncio.run(send(a))
    need(within(20, lambda: len(heard) == 60), "set-up: not all came")
    order = [int(it["text"]) for it in heard]
    swaps = sum(later < earlier for earlier, later in itertools.pairwise(order))
    print(f"nothing failed or was lost; the stream went back {swaps} times: {order[:9]}")
    sys.exit(swaps > 0)
