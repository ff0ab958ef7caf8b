"""New subscribers of a busy topic are refused, and the one who already listens on their node gets messages seconds late.

1. Five stores each have `uplink = "4Mbit/s"`, at 40 ms and 2% loss. A topic gets 90 messages of 4 kB a second.
2. A relay has one subscriber, whose feed keeps up.
3. For 25 s, five more subscribe there each second, and leave once they are answered.

Promise: in calm, honest requests are served (P46), and live messages take 600 ms (P48).
Release 0.5.0 read only if the feed had paused for a second, and refuses far fewer.
Cause: each newcomer makes the shared stream read history (`Follower::catch_up` in crates/mesh/src/streams/follow/follower.rs).
That fetches again what the feed is bringing, ends only once it has outrun the topic, and holds all live messages meanwhile.

--control: the newcomers subscribe to another topic.
"""

import asyncio
import itertools
import time

import aiohttp

from ..drivers.network import WAN, Network
from ..drivers.sessions import Follower, session, together
from ..drivers.steps import CONTROL, assume, finish

RATE, SIZE = 90, 4000


def limit_uplinks(net: Network) -> None:
    for store in net.nodes[:5]:
        store.config.write_text(f'uplink = "4Mbit/s"\n{store.config.read_text()}')


async def run() -> tuple[list[bool], float]:
    async with session(5, 2, WAN, prepare=limit_uplinks) as (net, calls):
        writer, reader = net.nodes[5:]
        listener = Follower(calls, "t")

        async def publish() -> None:
            began = time.monotonic()
            async with asyncio.TaskGroup() as group:
                for number in itertools.count():
                    await asyncio.sleep(began + number / RATE - time.monotonic())
                    group.create_task(calls.publish(writer, "t", str(time.monotonic()).ljust(SIZE)))

        async def worst_delay(seconds: int) -> float:
            delays = []
            for _ in range(10 * seconds):
                await asyncio.sleep(0.1)
                delays.append(time.monotonic() - float(listener.texts[-1]))
            return max(delays)

        async def join(after: float) -> bool:
            await asyncio.sleep(after)
            newcomer = Follower(calls, "other" if CONTROL else "t")
            try:
                await newcomer.follow(reader)
            except aiohttp.ClientResponseError:
                return False
            newcomer.leave()
            return True

        await asyncio.sleep(4)
        await listener.follow(reader)
        load = asyncio.create_task(publish())
        await asyncio.sleep(6)
        assume(listener.texts and await worst_delay(6) < 1.5, "the feed does not keep up")
        joins = together(join(number / 5) for number in range(125))
        delay, served = await worst_delay(25), await joins
        listener.leave()
        load.cancel()
        await asyncio.wait([load])
        return served, delay


served, delay = asyncio.run(run())
finish(
    all(served) and delay < 5,
    f"{served.count(False)} of {len(served)} newcomers were refused, and the listener was {delay:.1f} s behind",
)
