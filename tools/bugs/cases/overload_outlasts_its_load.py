"""64 nodes share one slow core (scripts/slow-udp.c), and each has 600 quiet streams. One publish and one page a
second take a third of the core. A hundred of each are asked for 20 s, and then one again. A minute later nine in
ten must be served, but the core stays full, and nearly all are refused.

Last, packets are made free. Each stream must then get all that was acknowledged, which tells late from lost.
It takes about four minutes, and two cores that have no other work.

--pause has no load, and pauses 6 of the 24 stores for those 20 s. --control has neither."""

import asyncio
import collections
import itertools
import mmap
import os
import random
import signal
import struct
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from ..drivers.api import Json
from ..drivers.cluster import cluster
from ..drivers.node import Node
from ..drivers.programs import library
from ..drivers.steps import CONTROL, need
from ..drivers.websocket import Link

NODES, STREAMS, COST_US = 64, 600, 400
TOPICS = NODES * STREAMS // 3
rng, cores = random.Random(1), sorted(os.sched_getaffinity(0))


class Caller:
    def __init__(self, link: Link) -> None:
        self.link, self.tags = link, itertools.count(1)
        self.handlers: dict[int, Callable[[Json], None]] = {}
        self.task = asyncio.create_task(self.read())

    async def ask(self, then: Callable[[Json], None] = lambda _: None, **request: Any) -> Json:
        """The first answer. Later ones go to `then`."""
        tag = next(self.tags)
        first: asyncio.Future[Json] = asyncio.get_running_loop().create_future()
        self.handlers[tag] = lambda answer: then(answer) if first.done() else first.set_result(answer)
        self.link.send(**request, tag=tag)
        return await first

    async def read(self) -> None:
        while True:
            if (answer := await self.link.receive())["tag"]:
                self.handlers[answer["tag"]](answer)


def pin(nodes: Sequence[Node], allowed: Sequence[int]) -> None:
    for node in nodes:
        for thread in os.listdir(f"/proc/{node.pid}/task"):
            with suppress(OSError):
                os.sched_setaffinity(int(thread), allowed)


async def main(nodes: Sequence[Node], paused: Sequence[Node], make_free: Callable[[bool], None]) -> bool:
    sockets = [Caller(await Link.open(node, "/v1/ws?notices=true")) for node in nodes]
    listeners, heard, acked = collections.defaultdict(list), set(), {}
    held: set[tuple[Caller, str]] = set()

    async def subscribe(socket: Caller, topic: str) -> None:
        def then(answer: Json) -> None:
            if answer["type"] == "event":
                heard.add((socket, answer["message"]["id"]))
            elif answer["type"] == "notice":
                (held.add if answer["notice"] == "interrupted" else held.discard)((socket, topic))

        while (await socket.ask(then, type="subscribe", topic=topic))["type"] != "subscribed":
            await asyncio.sleep(1)
        listeners[topic].append(socket)

    async def subscribe_all(socket: Caller) -> None:
        topics = rng.sample(range(TOPICS), STREAMS)
        for at in range(0, STREAMS, 20):
            await asyncio.gather(*(subscribe(socket, f"t{it}") for it in topics[at : at + 20]))

    async def request(**fields: Any) -> bool:
        topic = f"t{rng.randrange(min(TOPICS, 300))}"
        answer = await rng.choice(sockets).ask(topic=topic, **fields)
        if answer["type"] == "published":
            acked[answer["id"]] = topic
        return bool(answer["type"] != "error")

    async def offer(seconds: int, rate: int) -> list[asyncio.Task[bool]]:
        began = time.monotonic()
        tasks: list[asyncio.Task[bool]] = []
        for turn in range(seconds * rate):
            tasks += map(asyncio.create_task, (request(type="publish", text="x" * 250), request(type="history")))
            await asyncio.sleep(began + (turn + 1) / rate - time.monotonic())
        return tasks

    def missing() -> int:
        return sum((socket, key) not in heard for key, topic in acked.items() for socket in listeners[topic])

    await asyncio.gather(*map(subscribe_all, sockets))
    await asyncio.sleep(25)
    pin(nodes, cores[:1])
    os.sched_setaffinity(0, cores[1:])
    make_free(False)
    before = await asyncio.gather(*await offer(15, 1))
    need(all(before), f"set-up: only {sum(before)} of {len(before)} requests were served before the load")
    for store in paused:
        os.kill(store.pid, signal.SIGSTOP)
    earlier = await offer(20, 1 if CONTROL or paused else 100)
    for store in paused:
        os.kill(store.pid, signal.SIGCONT)
    earlier += await offer(60, 1)
    after = await asyncio.gather(*await offer(30, 1))
    await asyncio.gather(*earlier)
    late, interrupted = missing(), len(held)

    make_free(True)
    pin(nodes, cores)
    for _ in range(90):
        if missing() or held:
            await asyncio.sleep(1)
    print(
        f"{interrupted} streams were still interrupted, and {late} deliveries had not come; with free packets, {missing()} never came"
    )
    print(
        f"60 to 90 s after the load, {sum(after)} of {len(after)} requests are served (before it, {sum(before)} of {len(before)})"
    )
    return sum(after) < 0.9 * len(after) or missing() > 0


need(len(cores) > 1, "set-up: it takes two cores")
with tempfile.TemporaryDirectory() as scratch, open(f"{scratch}/rate", "w+b") as file:
    file.truncate(64)
    state = mmap.mmap(file.fileno(), 64)

    def make_free(is_free: bool) -> None:
        """A datagram costs less the higher the machine's rate is, and nothing at an endless one."""
        for _ in range(20):
            state[:16] = struct.pack("dd", time.monotonic(), float("inf") if is_free else 0)
            time.sleep(0.002)

    shim = library(Path(scratch), Path("scripts/slow-udp.c").resolve())
    os.environ.update(LD_PRELOAD=shim, SLOW_US=str(COST_US), SLOW_STATE=file.name)
    make_free(True)
    with cluster(f"--nodes {NODES} --stores 24 --cells 4 --rtt-ms 40 --jitter-ms 5 --loss-percent 2") as net:
        sys.exit(asyncio.run(main(net.nodes, net.stores[:6] if "--pause" in sys.argv else [], make_free)))
