"""A store whose newest segment is deleted or moved away while it runs must not acknowledge into that file.

The manual says of a file in `log/` that will not read: "Move it away". The store goes on appending to it for some seconds,
so receipts name three stores while two have the message. With --control the store is stopped for the move.
"""

import sys
import time

from operator_rooms import need, stores, verdict
from ops import network

with network() as net:
    store, other, _ = stores(net)
    need(net.fill(20) == {201: 20}, "publishes were refused")
    if "--control" in sys.argv:
        store.stop()
    max((store.data / "log").glob("*.log")).rename(net.folder / "away")
    if "--control" in sys.argv:
        store.start()
        need(net.all_ready(), "the store did not catch up")
    began, short, last = time.monotonic(), 0, 0
    while time.monotonic() < began + 15:
        status, receipt = other.publish("general", "Hello")
        if status == 201 and store.id in receipt["copies"] and receipt["id"] not in store.held():
            short, last = short + 1, time.monotonic() - began
        time.sleep(0.1)
    verdict(short, f"{short} receipts name a store whose log lacks the message, the last after {last:.1f} s")
