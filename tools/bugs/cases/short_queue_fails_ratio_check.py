"""Honest peers are not taken for freeloaders (P14). As `honest_relay_fails_the_ratio_check`, with a short queue.

A relay has a line of 40 kB/s whose router drops what would wait over 50 ms. For 100 s four users send it messages of
60 kB, each one at a time, and wait a second after a refusal. No store may distrust it, so its answers to probes
must pass the lost packets of those messages. --control sends 1 kB twice a second."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from ..drivers.api import Json
from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.steps import CONTROL, need

SENDERS = 4

with Network(("impairment", 'rtt = "40ms"'), bootstraps=3) as net, ThreadPoolExecutor(SENDERS) as pool:
    stores, relay = net.grow(*["20GB"] * 7), net.add()
    relay.configure("impairment", 'bottleneck = "40kB/s"')
    relay.configure("impairment", 'queue = "50ms"')
    relay.start()
    ready(relay)
    time.sleep(10)

    def accounts() -> dict[Node, Json]:
        return {store: it for store in stores if (it := store.peers().get(relay.id))}

    need(relay.publish("t", "hello")[0] == 201, "set-up: a small publish was refused")
    need(all(it["trusted"] for it in accounts().values()), "set-up: it is distrusted before the load")
    end, blamed = time.monotonic() + 100, set()
    failed: dict[Node, str] = {}

    def send(n: int) -> None:
        while time.monotonic() < end:
            status, _ = relay.publish(f"t{n}", "x" * (1000 if CONTROL else 60_000))
            time.sleep(0.5 if status == 201 else 1)

    pool.map(send, range(1 if CONTROL else SENDERS))
    while time.monotonic() < end:
        for store, account in accounts().items():
            failed |= {} if account["trusted"] else {store: f"{account['standing']}: {account['reason']}"}
            blamed |= {store} if account["blamed"] else set()
        time.sleep(1)
    print(*failed.values(), sep="\n")
    print(f"it failed the ratio check at {len(failed)} of 7 stores, and {len(blamed)} blamed it")
    sys.exit(bool(failed))
