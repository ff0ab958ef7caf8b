"""A store whose newest segment is deleted or moved away while it runs must not acknowledge into that file.

The manual says of a file in `log/` that will not read: "Move it away". The store goes on appending to it for some seconds,
so receipts name three stores while two have the message. With --control the store is stopped for the move.
"""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish

with OperatedNetwork() as net:
    store, other, _ = net.stores()
    assume(net.fill(20) == {201: 20}, "publishes were refused")
    if CONTROL:
        store.stop()
    max((store.data / "log").glob("*.log")).rename(net.folder / "away")
    if CONTROL:
        store.start()
        assume(net.all_ready(), "the store did not catch up")
    began, short, last = time.monotonic(), 0, 0.0
    while time.monotonic() < began + 15:
        status, receipt = other.publish("general", "Hello")
        if status == 201 and store.id in receipt["copies"] and receipt["id"] not in store.held():
            short, last = short + 1, time.monotonic() - began
        time.sleep(0.1)
    finish(not short, f"{short} receipts name a store whose log lacks the message, the last after {last:.1f} s")
