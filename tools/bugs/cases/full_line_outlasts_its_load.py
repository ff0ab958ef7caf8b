"""A relay whose line was full must serve again soon after the load has ended.

The set-up of `honest_relay_fails_the_ratio_check`: 60 kB/s with a queue of 3 s, and twelve messages of 20 kB under way for a minute.
Once all of them have been answered, only "hello" is published, one at a time. That is refused for over a minute more.

--control sends one large message at a time."""

import sys
import time
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.steps import CONTROL, each, need

with cluster("--nodes 9 --stores 8 --rtt-ms 20") as net:
    (relay,) = net.relays
    config = relay.config
    config.write_text(config.read_text().replace('queue = "0s"', 'queue = "3s"\nbottleneck = "60kB/s"'))
    relay.restart()
    time.sleep(15)
    need(relay.publish("t0", "hello")[0] == 201, "set-up: a small publish was refused")
    end = time.monotonic() + 60
    answers: list[int] = []

    def send(_: int) -> None:
        while time.monotonic() < end:
            answers.append(relay.publish(f"t{len(answers) % 40}", "x" * 20_000)[0])
            time.sleep(0.5 if CONTROL else 0.05)

    each(send, range(1 if CONTROL else 12))

    def sent() -> Any:
        return relay.call("GET", "/v1/status")[1]["counters"]["wire_bytes_sent"]

    calm, before, last = time.monotonic(), sent(), 0.0
    for number in range(60):
        began = time.monotonic() - calm
        if began < 110 and relay.publish(f"t{number}", "hello")[0] != 201:
            last = began
    print(
        f"after the load the relay sent {(sent() - before) / 1e6:.1f} MB, and refused a publish that began {last:.0f} s later"
    )
    sys.exit(last > 40)
