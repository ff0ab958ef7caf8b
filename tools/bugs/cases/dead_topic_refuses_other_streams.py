"""A request is served while three of its keepers are sound (P47), and a refusal names a true cause (P45).

A relay of an idle network of twelve stores follows 100 topics. The three homes of one are killed. Ten seconds later
a client subscribes to some 200 topics whose homes all run. None may be refused. But if a start has timed out at the
dead stores, the relay takes that for an overload, starts two streams a second, and tells the rest that their keepers
cannot be reached. That is a race, so it is tried up to six times. --control kills no store."""

import asyncio
import collections
import sys
import time
from collections import Counter
from collections.abc import Sequence

from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.steps import CONTROL, each, need
from ..drivers.websocket import Link, allow_many_files


async def subscribe(node: Node, topics: Sequence[str]) -> tuple[Link, Counter[str]]:
    link = await Link.open(node)
    answers: dict[int, str | None] = {}
    for tag, topic in enumerate(topics, 1):
        link.send(type="subscribe", tag=tag, topic=topic)
    while len(answers) < len(topics):
        if (answer := await link.receive())["type"] in ("subscribed", "error"):
            answers.setdefault(answer["tag"], answer.get("message"))
    return link, collections.Counter(filter(None, answers.values()))


async def trial(relay: Node, dead: set[Node], followed: Sequence[str], sound: Sequence[str]) -> Counter[str]:
    old, refused = await subscribe(relay, followed)
    need(not refused, f"set-up: {refused}")
    for store in dead:
        store.crash()
    await asyncio.gather(asyncio.to_thread(relay.publish, followed[0], "x"), asyncio.sleep(10))
    new, refused = await subscribe(relay, sound)
    old.close()
    new.close()
    return refused


allow_many_files()
with Network(("impairment", 'rtt = "40ms"'), bootstraps=3) as net:
    *stores, relay = net.grow(*["20GB"] * 12, None)
    time.sleep(3)
    homes = dict(each(lambda n: (f"t{n}", set(net.homes(relay, f"t{n}"))), range(600), 8))
    for turn in range(6):
        dead = set() if CONTROL else homes[f"t{turn}"]
        sound = [topic for topic, its in homes.items() if not its & dead][:200]
        refused = asyncio.run(trial(relay, dead, [f"t{turn}", *(f"k{turn}-{n}" for n in range(99))], sound))
        if refused:
            break
        for store in dead:
            store.start()
        ready(*stores)
        time.sleep(10)
    print(dict(refused))
    print(f"in trial {turn + 1}, {refused.total()} of {len(sound)} subscriptions to sound keepers were refused")
    sys.exit(bool(refused))
