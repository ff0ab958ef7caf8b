"""A connected stream misses a retry, if the sender's node crashed during a first try that was stamped ahead of its clock.

It was stamped so to follow a message from a clock that is 8 s fast. The streams begin between the crash and the retry.
--control: that clock is right.
"""

import sys
import time

from followers import Follower
from harness import need
from net import CUTS, each, main, network, sleep

TOPICS = [f"t{number}" for number in range(20)]


async def run() -> bool:
    async with network(["store"] * 5 + ["relay"] * 3, CUTS, clocks=True) as net:
        await sleep(7)
        sender, fast, reader = net.relays
        await each(Follower(topic).follow(sender) for topic in TOPICS)
        fast.skew(0 if "--control" in sys.argv else 8)
        await each(fast.pub(topic, "question") for topic in TOPICS)
        await sleep(0.3)
        net.cut([sender], "from ")
        time.sleep(0.06)
        first_tries = each(sender.pub(topic, "reply", "key") for topic in TOPICS)
        await sleep(0.3)
        await sender.kill()
        need(all(it[0] == 0 for it in await first_tries), "set-up: a first try was answered")
        net.heal()
        sender.start()
        await sender.ready()
        readers = [Follower(topic) for topic in TOPICS]
        await each(it.follow(reader) for it in readers)
        retries = await each(sender.pub(topic, "reply", "key") for topic in TOPICS)
        need(all(it[0] == 201 for it in retries), "set-up: a retry was refused")
        await sleep(15)
        missed = sum("reply" not in it.texts for it in readers)
        print(f"{missed} of {len(readers)} readers missed the retry")
        return missed > 0


main(run())
