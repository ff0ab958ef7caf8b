"""After one message from a clock that is 5 minutes fast, new streams of a topic with chapters swap other senders' messages.

The clock is put right at once, and there is no fault: only 40 ms round trips and 2% loss. --control: that clock is right.
"""

import asyncio
import itertools
import json
import sys

from ..drivers.clocks import own_clocks, shift
from ..drivers.network import WAN
from ..drivers.node import Node
from ..drivers.sessions import Follower, Session, session, together
from ..drivers.steps import CONTROL, need


async def write(calls: Session, name: str, node: Node) -> None:
    token = (await calls.call(node, "POST", "/v1/users", json.dumps({"name": name})))[1]["token"]
    for number in itertools.count():
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": str(number)}
        while (await calls.call(node, "POST", "/v1/topics/t/messages", f"{name} {number}", headers))[0] != 201:
            await asyncio.sleep(0.5)


def swaps(texts: list[str]) -> int:
    last: dict[str, int] = {}
    count = 0
    for name, number in (text.split() for text in texts):
        count += int(number) < last.get(name, 0)
        last[name] = int(number)
    return count


async def run() -> bool:
    async with session(8, 7, [*WAN, ("impairment", 'largest_chapter = "24kB"')], prepare=own_clocks) as (net, calls):
        await asyncio.sleep(4)
        fast, *rest = net.nodes[8:]
        writers = [asyncio.create_task(write(calls, f"u{number}", rest[number % 2])) for number in range(6)]
        await asyncio.sleep(12)
        shift(fast.env, 0 if CONTROL else 300)
        await asyncio.sleep(0.2)
        need((await calls.publish(fast, "t", "fast 0"))[0] == 201, "set-up: the fast message was refused")
        shift(fast.env, 0)
        await asyncio.sleep(2)
        readers = [Follower(calls, "t") for _ in rest[2:]]
        await together(it.follow(node) for it, node in zip(readers, rest[2:], strict=True))
        await asyncio.sleep(60)
        for writer in writers:
            writer.cancel()
        given, swapped = sum(len(it.texts) for it in readers), sum(swaps(it.texts) for it in readers)
        need(given > 1000, f"set-up: only {given} deliveries")
        print(f"{swapped} of {given} deliveries were swapped")
        return swapped > 0


sys.exit(asyncio.run(run()))
