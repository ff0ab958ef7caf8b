"""Reads stay refused though a backup of `log/` has given every store every message back.

Three stores lose the end of a segment. They refuse reads, and take a few more publishes. One operator stops a store, and
replaces its `log/` with a backup from just before the loss. Repair fills all three logs, so pages must be served.

--control: nothing is published meanwhile.
"""

import shutil
import sys
import time

from ..drivers.history import fill, missing
from ..drivers.losses import TOPICS, copy, cut_segment, start_refusing
from ..drivers.network import Network
from ..drivers.steps import CONTROL, need, within

with Network(bootstraps=3) as net:
    first, *_ = stores = net.grow(*["1GB"] * 3)
    acked = fill(stores, TOPICS, 96)
    time.sleep(3)
    for store in stores:
        store.stop()
    copy(first.data / "log", first.home / "backup")
    for store in stores:
        cut_segment(store)
    start_refusing(stores)
    if not CONTROL:
        acked |= fill(stores, TOPICS, 6)
    time.sleep(3)
    first.stop()
    shutil.rmtree(first.data / "log")
    copy(first.home / "backup", first.data / "log")
    first.start()

    def held() -> list[int]:
        return [it.status().get("store", {}).get("log", {}).get("messages", 0) for it in stores]

    need(within(60, lambda: min(held()) >= len(acked)), "set-up: repair did not copy the messages")
    is_served = within(40, lambda: missing(stores, acked) == 0)
    print(f"the logs hold {held()} of {len(acked)} messages, and pages are", "whole" if is_served else "still refused")
    sys.exit(not is_served)
