"""A flood from one user leaves others served (P49), and no user can take what another needs (api.md).

A relay has `uplink = "8Mbit/s"`, and two users with the default limits. Ada sends one message a second, of 50 bytes
and 5 kB in turn. After 20 s Bob begins to keep 32 messages of 60 kB under way, in as many topics, and waits a second
after a refusal. None of Ada's may be refused. But Bob sends far too few to count as hot, so they share one line.
With --control Bob keeps only one under way."""

import collections
import sys
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor

from ..drivers.api import Answer
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import User
from ..drivers.steps import CONTROL, need

with Network(("impairment", 'rtt = "40ms"'), bootstraps=3) as net, ThreadPoolExecutor(64) as pool:
    net.grow(*["20GB"] * 7)
    relay = net.add()
    relay.config.write_text('uplink = "8Mbit/s"\n' + relay.config.read_text())
    relay.start()
    ready(relay)
    ada, bob = User(relay, "ada"), User(relay, "bob")

    def chat(seconds: int) -> Counter[tuple[int, str | None]]:
        calls: list[tuple[int, Future[Answer]]] = []
        for size in (50, 5000) * (seconds // 2):
            calls.append((size, pool.submit(ada.publish, f"chat{len(calls) % 10}", "x" * size)))
            time.sleep(1)
        return collections.Counter((size, it.result()[1].get("message")) for size, it in calls if it.result()[0] != 201)

    def flood(n: int) -> None:
        while time.monotonic() < end:
            time.sleep(bob.publish(f"t{n}", "x" * 60_000)[0] != 201)

    need(not chat(20), "set-up: Ada was refused before the flood")
    end = time.monotonic() + 50
    pool.map(flood, range(1 if CONTROL else 32))
    print(dict(refused := chat(50)))
    print(f"{refused.total()} of 50 of the other user's publishes were refused")
    sys.exit(bool(refused))
