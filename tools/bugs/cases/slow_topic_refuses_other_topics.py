"""A request is served while three of its keepers are sound, and a slow machine brings no others down (P47, P49, P104).

Of twelve stores, the three homes of one topic have slow disks. Six senders publish 60 kB to that topic through a
relay, each one at a time. Beside them, five messages of 5 kB a second go to topics whose homes are all sound. None
may be refused. But the relay takes the slow keepers for a slow line, and lets nothing of 4 KiB or more go beside one
such publish. With --control the slow topic's senders use another relay."""

import collections
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor

from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.steps import CONTROL, need

with Network(("impairment", 'rtt = "40ms"'), bootstraps=3) as net, ThreadPoolExecutor(64) as pool:
    relay, other = net.grow(*["20GB"] * 12, None, None)[-2:]
    time.sleep(3)
    slow = net.homes(relay, "slow")
    sound = [f"t{n}" for n in range(100) if not set(net.homes(relay, f"t{n}")) & set(slow)]
    need(sound, "set-up: no topic has only sound homes")
    for store in slow:
        store.stop()
        store.configure("impairment", 'disk = "40kB/s"')
        store.start()
        ready(store)
    for _ in range(20):
        need(relay.publish(sound[0], "x" * 5000)[0] == 201, "set-up: a publish was refused")
    end = time.monotonic() + 40

    def upload(node: Node) -> None:
        while time.monotonic() < end:
            time.sleep(node.publish("slow", "x" * 60_000)[0] != 201)

    def bystander(topic: str) -> tuple[int, str | None, float]:
        began = time.monotonic()
        status, answer = relay.publish(topic, "x" * 5000)
        return status, answer.get("message"), time.monotonic() - began

    for _ in range(6):
        pool.submit(upload, other if CONTROL else relay)
    calls: list[Future[tuple[int, str | None, float]]] = []
    while time.monotonic() < end:
        calls.append(pool.submit(bystander, sound[len(calls) % len(sound)]))
        time.sleep(0.2)
    answers = [it.result() for it in calls]
    refused = collections.Counter(it[:2] for it in answers if it[0] != 201)
    print(f"the slowest took {max(it[2] for it in answers):.2f} s; refusals: {dict(refused)}")
    print(f"{refused.total()} of {len(answers)} publishes to sound keepers were refused")
    sys.exit(bool(refused))
