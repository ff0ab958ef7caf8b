"""A stream that resumes from any event's cursor gives every later message, also during an upgrade.

Five stores, one of the last release, at 40 ms and 5% loss. Three users send bursts for 12 s, so the reader's node often holds one's
message while another's pass it. Further readers resume at those events through the same node, which must not serve them from the
first one's stream, after the last of those events. A message counts as missed if it comes over 3 s after the last.

--control has no old store.
"""

import asyncio
import json
import random
import sys
import time
from itertools import pairwise

from ..drivers.network import WAN, Network
from ..drivers.node import Node
from ..drivers.programs import BINARY, old_release
from ..drivers.sessions import Follower, Session, authorization, session, together
from ..drivers.steps import CONTROL, need

OLD = old_release()


class Recorder(Follower):
    """Keeps each event's cursor."""

    def __init__(self, calls: Session, topic: str) -> None:
        super().__init__(calls, topic)
        self.cursors: list[str] = []

    def take(self, line: bytes) -> None:
        super().take(line)
        self.cursors += [self.cursor] * (len(self.texts) - len(self.cursors))


def choose_programs(net: Network) -> None:
    for node in net.nodes[not CONTROL :]:
        node.program = BINARY


async def bursts(calls: Session, node: Node) -> None:
    async with calls.http.ws_connect(node.api + "/v1/ws", headers=authorization(node.token)) as socket:
        tag, began = 0, time.time()
        while time.time() - began < 12:
            for _ in range(random.randint(1, 5)):
                tag += 1
                text = f"{node.name} {tag} " + "x" * random.choice([20, 300, 3000])
                await socket.send_str(json.dumps({"type": "publish", "tag": tag, "topic": "t", "text": text}))
            await asyncio.sleep(random.expovariate(12))
        await asyncio.sleep(3)


async def missed(calls: Session, node: Node, first: Recorder, at: int) -> int:
    reader = Follower(calls, "t")
    reader.cursor = first.cursors[at]
    await reader.follow(node)
    owed, began = set(first.texts[at + 1 :]), time.time()
    while first.texts[-1] not in reader.texts and time.time() - began < 30:
        await asyncio.sleep(0.1)
    await asyncio.sleep(3)
    reader.leave()
    return len(owed - set(reader.texts))


async def run() -> bool:
    settings = [*WAN, ("impairment", "loss_percent = 5.0")]
    async with session(5, 4, settings, program=OLD, prepare=choose_programs) as (net, calls):
        node, *writers = net.nodes[5:]
        await asyncio.sleep(5)
        first = Recorder(calls, "t")
        await first.follow(node)
        await together(bursts(calls, writer) for writer in writers)
        # A cursor that names a held message has a "~".
        places = [at for at, (one, two) in enumerate(pairwise(first.cursors)) if one == two or "~" in two][-20:]
        need(places, "set-up: no message passed a held one")
        counts = await asyncio.gather(*(missed(calls, node, first, at) for at in places))
        first.leave()
    print(f"{sum(it > 0 for it in counts)} of {len(counts)} resumed streams missed messages")
    return any(counts)


sys.exit(asyncio.run(run()))
