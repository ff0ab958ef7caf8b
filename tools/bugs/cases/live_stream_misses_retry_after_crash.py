"""A connected stream misses a retry, if the sender's node crashed during a first try that was stamped ahead of its clock.

It was stamped so to follow a message from a clock that is 8 s fast. The streams begin between the crash and the retry.
--control: that clock is right.
"""

import asyncio
import sys
import time

from ..drivers.clocks import own_clocks, shift
from ..drivers.network import CUTS
from ..drivers.sessions import Follower, session, together
from ..drivers.steps import CONTROL, need

TOPICS = [f"t{number}" for number in range(20)]


async def run() -> bool:
    async with session(5, 3, CUTS, prepare=own_clocks) as (net, calls):
        await asyncio.sleep(7)
        sender, fast, reader = net.nodes[5:]
        await together(Follower(calls, topic).follow(sender) for topic in TOPICS)
        shift(fast.env, 0 if CONTROL else 8)
        await together(calls.publish(fast, topic, "question") for topic in TOPICS)
        await asyncio.sleep(0.3)
        net.cut([sender], "from ")
        time.sleep(0.06)
        first_tries = together(calls.publish(sender, topic, "reply", "key") for topic in TOPICS)
        await asyncio.sleep(0.3)
        await asyncio.to_thread(sender.crash)
        need(all(it[0] == 0 for it in await first_tries), "set-up: a first try was answered")
        net.heal()
        sender.start()
        await calls.ready(sender)
        readers = [Follower(calls, topic) for topic in TOPICS]
        await together(it.follow(reader) for it in readers)
        retries = await together(calls.publish(sender, topic, "reply", "key") for topic in TOPICS)
        need(all(it[0] == 201 for it in retries), "set-up: a retry was refused")
        await asyncio.sleep(15)
        missed = sum("reply" not in it.texts for it in readers)
        print(f"{missed} of {len(readers)} readers missed the retry")
        return missed > 0


sys.exit(asyncio.run(run()))
