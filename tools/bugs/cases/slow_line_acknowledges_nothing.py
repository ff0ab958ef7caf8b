"""A relay has a line of 1 Mbit/s with a queue of 200 ms. One sender gets some 1.5 messages of 20 kB a second
acknowledged. Then sixteen send, each one at a time, and wait a second after a refusal. Together they must get at
least half as many through, but they get almost none: the node lets all in, they share the line, and each times out.

--declared also tells the node of its line, in `uplink`. --control goes on with one sender."""

import collections
import sys
import time
from collections import Counter

from ..drivers.cluster import cluster
from ..drivers.steps import CONTROL, each, need

with cluster("--nodes 6 --stores 5 --rtt-ms 20") as net:
    (relay,) = net.relays
    config = relay.config
    uplink = 'uplink = "115kB/s"\n' if "--declared" in sys.argv else ""
    config.write_text(uplink + config.read_text().replace('queue = "0s"', 'queue = "200ms"\nbottleneck = "125kB/s"'))
    relay.restart()
    time.sleep(10)

    def rate(senders: int, seconds: float) -> float:
        end = time.monotonic() + seconds
        answers: Counter[tuple[int, str]] = collections.Counter()

        def send(n: int) -> None:
            while time.monotonic() < end:
                status, answer = relay.publish(f"t{n}", "x" * 20_000)
                answers[status, answer.get("message", "")[:70]] += 1
                time.sleep(0 if status == 201 else 1)

        each(send, range(senders))
        print(f"{senders} at a time: {dict(answers)}")
        return answers[201, ""] / seconds

    alone = rate(1, 15)
    need(alone > 0.5, f"set-up: one sender gets only {alone:.2f} a second")
    together = rate(1 if CONTROL else 16, 45)
    print(f"{together:.2f} publishes a second are acknowledged, against {alone:.2f} for one sender")
    sys.exit(together < alone / 2)
