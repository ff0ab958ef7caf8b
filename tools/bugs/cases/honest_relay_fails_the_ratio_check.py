"""An honest relay has a line of 60 kB/s with a queue of 3 s, and is in good standing everywhere. For a minute its
users keep twelve messages of 20 kB under way, where the line carries one a second. No store may take it for a
freeloader. But its answers to probes wait in that queue, so it fails the ratio check, is `indebted`, and is held.

--control sends one such message at a time."""

import collections
import sys
import threading
import time

from ..drivers.api import Json
from ..drivers.cluster import cluster
from ..drivers.steps import CONTROL, need

LINE = 'queue = "3s"\nbottleneck = "60kB/s"'

with cluster("--nodes 9 --stores 8 --rtt-ms 20") as net:
    (relay,) = net.relays
    config = relay.config
    config.write_text(config.read_text().replace('queue = "0s"', LINE))
    relay.restart()

    def accounts() -> list[Json]:
        return [it for store in net.stores if (it := store.peers().get(relay.id))]

    def distrust() -> int:
        return sum(not it["trusted"] for it in accounts())

    time.sleep(15)
    need(relay.publish("t0", "hello")[0] == 201, "set-up: a small publish was refused")
    need(not distrust(), "set-up: it is distrusted before the load")

    end, most = time.monotonic() + 60, 0
    answers: list[int] = []

    def send() -> None:
        while time.monotonic() < end:
            answers.append(relay.publish(f"t{len(answers) % 40}", "x" * 20_000)[0])
            time.sleep(0.5 if CONTROL else 0.05)

    senders = [threading.Thread(target=send) for _ in range(1 if CONTROL else 12)]
    for sender in senders:
        sender.start()
    while any(sender.is_alive() for sender in senders):
        most = max(most, distrust())
        time.sleep(1)
    time.sleep(20)
    later = collections.Counter(relay.publish(f"t{n}", "hello")[0] for n in range(40))
    print(
        f"{answers.count(201)} of {len(answers)} were acknowledged. 20 s later, {distrust()} stores distrust it, and small publishes get {dict(later)}"
    )
    print(f"it failed the ratio check at {most} of 8 stores at once")
    sys.exit(most > 0)
