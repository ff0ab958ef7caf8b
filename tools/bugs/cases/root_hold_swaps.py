"""A stream swaps Bob's two messages while its root holds one of Ada's for a straggler.

Stock config, no chapters, and two short pauses of a store. It needs a young network, whose keepers note a change between
Ada's first message and the subscriptions. --control leaves her second out.
"""

import asyncio
import signal
import sys
import time

from ..drivers.node import Node
from ..drivers.sessions import Follower, Session, session, together
from ..drivers.steps import CONTROL, need

TOPICS = [f"t{number}" for number in range(40)]


async def say(calls: Session, node: Node, text: str) -> None:
    answers = await together(calls.publish(node, topic, text) for topic in TOPICS)
    need(all(it[0] == 201 for it in answers), f"set-up: {text} was refused")


async def run() -> bool:
    async with session(5, 4) as (net, calls):
        await asyncio.sleep(7)
        ada, bob, cy, reader = net.nodes[5:]
        for node in ada, bob, cy:
            await say(calls, node, "-")
        # A spare takes it in place of a home.
        net.nodes[0].child.send_signal(signal.SIGSTOP)
        await say(calls, ada, "a1")
        net.nodes[0].child.send_signal(signal.SIGCONT)
        until = time.time() + 7
        while time.time() < until:
            await say(calls, cy, "-")
            await asyncio.sleep(0.05)
        readers = [Follower(calls, topic) for topic in TOPICS]
        await together(it.follow(reader) for it in readers)
        await asyncio.sleep(0.3)
        if not CONTROL:
            await say(calls, ada, "a2")
        await say(calls, bob, "b1")
        await asyncio.sleep(0.1)
        net.nodes[1].child.send_signal(signal.SIGSTOP)
        await say(calls, bob, "b2")
        await asyncio.sleep(0.2)
        net.nodes[1].child.send_signal(signal.SIGCONT)
        await asyncio.sleep(6)
        orders = [[text for text in it.texts if text.startswith("b")] for it in readers]
        need(all(len(it) == 2 for it in orders), "set-up: not all came")
        swapped = orders.count(["b2", "b1"])
        print(f"{swapped} of {len(orders)} streams swapped two messages")
        return swapped > 0


sys.exit(asyncio.run(run()))
