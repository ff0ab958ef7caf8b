"""After one message from a clock that is 5 minutes fast, new streams of a topic with chapters swap other senders' messages.

The clock is put right at once, and there is no fault: only 40 ms round trips and 2% loss. --control: that clock is right.
"""

import asyncio
import itertools
import json
import sys

from followers import Follower
from harness import need
from net import WAN, Node, chapters, each, main, network, sleep


async def write(name: str, node: Node) -> None:
    token = (await node.call("POST", "/v1/users", json.dumps({"name": name})))[1]["token"]
    for number in itertools.count():
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": str(number)}
        while (await node.call("POST", "/v1/topics/t/messages", f"{name} {number}", headers))[0] != 201:
            await sleep(0.5)


def swaps(texts: list[str]) -> int:
    last: dict[str, int] = {}
    count = 0
    for name, number in (text.split() for text in texts):
        count += int(number) < last.get(name, 0)
        last[name] = int(number)
    return count


async def run() -> bool:
    async with network(["store"] * 8 + ["relay"] * 7, WAN + chapters("24kB"), clocks=True) as net:
        await sleep(4)
        fast, *rest = net.relays
        writers = [asyncio.create_task(write(f"u{number}", rest[number % 2])) for number in range(6)]
        await sleep(12)
        fast.skew(0 if "--control" in sys.argv else 300)
        await sleep(0.2)
        need((await fast.pub("t", "fast 0"))[0] == 201, "set-up: the fast message was refused")
        fast.skew(0)
        await sleep(2)
        readers = [Follower("t") for _ in rest[2:]]
        await each(it.follow(node) for it, node in zip(readers, rest[2:], strict=True))
        await sleep(60)
        for writer in writers:
            writer.cancel()
        given, swapped = sum(len(it.texts) for it in readers), sum(swaps(it.texts) for it in readers)
        need(given > 1000, f"set-up: only {given} deliveries")
        print(f"{swapped} of {given} deliveries were swapped")
        return swapped > 0


main(run())
