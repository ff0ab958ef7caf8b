"""A stream that resumes from any event's cursor gives every later message, also during an upgrade.

Five stores, one of release 0.4.0, at 40 ms and 5% loss. Three users send bursts for 12 s, so the reader's node often holds one's
message while another's pass it. Its cursors cannot name the held one, so those events all have the same cursor. Further
readers resume there through the same node, which must not serve them from the first one's stream, after the last of those events.

--control has no old store.
--promptly counts a message as missed if it comes over 3 s after the last, as one that is held for order now and then does.
"""

import asyncio
import json
import os
import random
import sys
from itertools import pairwise

from followers import Follower
from harness import need
from net import BIN, WAN, each, main, network, now, sleep

OLD = os.environ["LEDGERPOST_OLD"]
PROMPTLY = "--promptly" in sys.argv


class Recorder(Follower):
    """Keeps each event's cursor."""

    def __init__(self, topic):
        super().__init__(topic)
        self.cursors = []

    def take(self, line):
        super().take(line)
        self.cursors += [self.cursor] * (len(self.texts) - len(self.cursors))


def choose_programs(net):
    for node in net.all["--control" not in sys.argv :]:
        node.bin = BIN


async def bursts(node):
    async with node.net.http.ws_connect(node.api + "/v1/ws", headers=node.auth) as socket:
        tag, began = 0, now()
        while now() - began < 12:
            for _ in range(random.randint(1, 5)):
                tag += 1
                text = f"{node.name} {tag} " + "x" * random.choice([20, 300, 3000])
                await socket.send_str(json.dumps({"type": "publish", "tag": tag, "topic": "t", "text": text}))
            await sleep(random.expovariate(12))
        await sleep(3)


async def missed(node, first, at):
    reader = Follower("t")
    reader.cursor = first.cursors[at]
    await reader.follow(node)
    owed, began = set(first.texts[at + 1 :]), now()
    while not ({first.texts[-1]} if PROMPTLY else owed) <= set(reader.texts) and now() - began < 30:
        await sleep(0.1)
    await sleep(3)
    reader.leave()
    return len(owed - set(reader.texts))


async def run():
    settings = [*WAN, ("impairment", "loss_percent = 5.0")]
    async with network(["store"] * 5 + ["relay"] * 4, settings, binary=OLD, prepare=choose_programs) as net:
        node, *writers = net.relays
        await sleep(5)
        first = Recorder("t")
        await first.follow(node)
        await each(bursts(writer) for writer in writers)
        # Without an old store, a cursor that names a held message has a "~".
        places = [at for at, (one, two) in enumerate(pairwise(first.cursors)) if one == two or "~" in two][-20:]
        need(places, "set-up: no message passed a held one")
        counts = await asyncio.gather(*(missed(node, first, at) for at in places))
        first.leave()
    print(f"{sum(it > 0 for it in counts)} of {len(counts)} resumed streams missed messages")
    return any(counts)


main(run())
