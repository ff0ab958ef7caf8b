"""A stream swaps Bob's two messages while its root holds one of Ada's for a straggler.

Stock config, no chapters, and two short pauses of a store. It needs a young network, whose keepers note a change between
Ada's first message and the subscriptions. --control leaves her second out.
"""

import sys

from followers import Follower
from harness import need
from net import Node, each, main, network, now, sleep

TOPICS = [f"t{number}" for number in range(40)]


async def say(node: Node, text: str) -> None:
    answers = await each(node.pub(topic, text) for topic in TOPICS)
    need(all(it[0] == 201 for it in answers), f"set-up: {text} was refused")


async def run() -> bool:
    async with network(["store"] * 5 + ["relay"] * 4) as net:
        await sleep(7)
        ada, bob, cy, reader = net.relays
        for node in ada, bob, cy:
            await say(node, "-")
        # A spare takes it in place of a home.
        net.stores[0].freeze()
        await say(ada, "a1")
        net.stores[0].thaw()
        until = now() + 7
        while now() < until:
            await say(cy, "-")
            await sleep(0.05)
        readers = [Follower(topic) for topic in TOPICS]
        await each(it.follow(reader) for it in readers)
        await sleep(0.3)
        if "--control" not in sys.argv:
            await say(ada, "a2")
        await say(bob, "b1")
        await sleep(0.1)
        net.stores[1].freeze()
        await say(bob, "b2")
        await sleep(0.2)
        net.stores[1].thaw()
        await sleep(6)
        orders = [[text for text in it.texts if text.startswith("b")] for it in readers]
        need(all(len(it) == 2 for it in orders), "set-up: not all came")
        swapped = orders.count(["b2", "b1"])
        print(f"{swapped} of {len(orders)} streams swapped two messages")
        return swapped > 0


main(run())
