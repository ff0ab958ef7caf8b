"""A message is at most a minute late after the last fault (P27, P31, streams.md).

A relay's line has up to 300 ms of jitter, as a poor mobile one has. It follows 300 topics, and is cut off
for 45 s, in which each gets one message. Then the cut heals. The network is idle, and the relay's pages bring each
message at once. Its streams must have them within a minute, but it takes the jitter for an overload, and mends
about one stream in 2 s. --control has no jitter."""

import sys
import time

from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.steps import CONTROL, each, need, within

TOPICS = [f"t{n}" for n in range(300)]

with Network(("impairment", 'blocked = "blocked"'), ("impairment", 'rtt = "40ms"'), bootstraps=3) as net:
    stores = net.grow(*["20GB"] * 5)
    relay = net.add()
    if not CONTROL:
        # Each end adds half.
        relay.configure("impairment", 'jitter = "600ms"')
    relay.start()
    ready(relay)
    streams = each(relay.listen, TOPICS, threads=8)
    fill(stores, TOPICS, len(TOPICS))
    need(within(20, lambda: all(streams)), "set-up: the streams are not live")
    blocked = relay.home / "blocked"
    blocked.write_text("".join(f"{it.address}\n" for it in stores))
    time.sleep(5)
    fill(stores, TOPICS, len(TOPICS))
    time.sleep(40)
    blocked.unlink()
    healed = time.monotonic()
    while (took := time.monotonic() - healed) < 75 and (late := sum(len(it) < 2 for it in streams)):
        print(f"{took:.0f}:{late}", end=" ")
        time.sleep(5)
    began = time.monotonic()
    paged = sum(len(relay.page(it)[1].get("messages", [])) == 2 for it in TOPICS[:10])
    print(f"\n{paged} of 10 pages through the relay have theirs, in {(time.monotonic() - began) / 10:.2f} s each")
    print(f"{late} of {len(TOPICS)} streams lack their message {took:.0f} s after the heal")
    sys.exit(late > 0)
