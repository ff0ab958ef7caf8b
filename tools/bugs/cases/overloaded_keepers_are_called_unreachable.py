"""A refusal names a true cause (P45).

Five stores with slow CPUs are kept busy by one relay's readers. Nothing is down or cut off. A client of another relay
subscribes to 200 topics. It may hear `overloaded`, but most hear `unavailable`: that their keepers cannot be reached.

--control: the CPUs are quick.
"""

import asyncio
import sys
import threading
import time
from collections import Counter

from ..drivers.network import Network
from ..drivers.steps import CONTROL, need
from ..drivers.websocket import Link, allow_many_files

SLOW = [] if CONTROL else [("impairment", 'request_time = "60ms"')]
COUNT = 200


async def subscribe() -> Counter[str]:
    link = await Link.open(relay)
    answers: dict[int, str] = {}
    for tag in range(1, COUNT + 1):
        link.send(type="subscribe", tag=tag, topic=f"t{tag}")
    while len(answers) < COUNT:
        if (answer := await link.receive())["type"] in ("subscribed", "error"):
            answers.setdefault(answer["tag"], answer.get("message", "subscribed"))
    link.close()
    return Counter(answers.values())


def read(topic: str) -> None:
    while not done.wait(0.05):
        other.page(topic)


allow_many_files()
with Network(("impairment", 'rtt = "40ms"'), *SLOW, bootstraps=3) as net:
    *stores, relay, other = net.grow(*["20GB"] * 5, None, None)
    time.sleep(4)
    done = threading.Event()
    for n in range(12):
        threading.Thread(target=read, args=[f"busy{n}"], daemon=True).start()
    time.sleep(5)
    answers = asyncio.run(subscribe())
    done.set()
    need(all(it.ready() for it in [*stores, relay]), "set-up: a node is not ready")
    print(dict(answers))
    false = sum(count for said, count in answers.items() if "reached" in said)
    print(f"{false} of {COUNT} subscriptions were told that running keepers cannot be reached")
    sys.exit(false > 0)
