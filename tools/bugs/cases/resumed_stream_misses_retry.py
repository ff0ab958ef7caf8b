"""A stream that began between a failed publish and its retry misses the retry, if it is resumed from its cursor.

The sender's node hears nothing for a while, so its first tries are stored and fail. Readers then come, each kind in ten topics,
and most leave again before the retries. --control: they stay.
"""

import asyncio
import itertools
import sys
from collections import Counter

from ..drivers.network import CUTS
from ..drivers.sessions import Follower, session, together
from ..drivers.steps import CONTROL, need

# How it reads on; whether another message came before it began; whether it shares an older stream's node.
KINDS = list(itertools.product(["stays", "resumes", "resumes there", "pages"], [False, True], [False, True]))


async def run() -> bool:
    async with session(5, 4, CUTS) as (net, calls):
        await asyncio.sleep(3)
        sender, old, new, other = net.nodes[5:]
        kinds = {Follower(calls, f"t{number}"): kind for number, kind in enumerate(KINDS * 10)}
        await together(Follower(calls, it.topic).follow(old) for it in kinds)
        net.cut([sender], "from ")
        await asyncio.sleep(0.1)
        answers = await together(calls.publish(sender, it.topic, "retried", "key") for it in kinds)
        need(all(it[0] == 503 for it in answers), "set-up: a first try did not fail")
        net.heal()
        await together(
            calls.publish(other, it.topic, "another") for it, (_, has_another, _) in kinds.items() if has_another
        )
        await asyncio.sleep(0.3)
        nodes = {it: old if shares else new for it, (_, _, shares) in kinds.items()}
        await together(it.follow(node) for it, node in nodes.items())
        away = {it: way for it, (way, _, _) in kinds.items() if way != "stays" and not CONTROL}
        for it in away:
            it.leave()

        async def retry(topic: str) -> None:
            while (await calls.publish(sender, topic, "retried", "key"))[0] != 201:
                await asyncio.sleep(1)

        async def read_on(it: Follower, way: str) -> None:
            if way == "pages":
                it.texts += [
                    message["text"] for message in (await calls.page(other, it.topic, after=it.cursor))[1]["messages"]
                ]
            else:
                await it.follow(nodes[it] if way == "resumes there" else other)

        await together(retry(it.topic) for it in kinds)
        await asyncio.sleep(1)
        await together(read_on(it, way) for it, way in away.items())
        await asyncio.sleep(12)
        missed = Counter(kind for it, kind in kinds.items() if "retried" not in it.texts)
        print(f"{missed.total()} of {len(kinds)} readers missed the retry: {dict(missed)}")
        return bool(missed)


sys.exit(asyncio.run(run()))
