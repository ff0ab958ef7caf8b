"""Stores that refuse reads after a loss on three keepers go on refusing once repair has given them every message back.

Three stores lose the end of a segment, and refuse reads. One operator has a backup, and puts the file back as health says. Repair then copies all that
was lost to the other two. All three logs hold every message, so pages must be served. They stay refused.

--control: all three put their files back.
"""

import os
import sys
import time

from ..drivers.history import fill, missing
from ..drivers.network import Network
from ..drivers.steps import CONTROL, need, within

with Network(bootstraps=3) as net:
    stores = net.grow(*["1GB"] * 3)
    acked = fill(stores, ["one", "two", "three"], 300)
    time.sleep(2)
    backups = {}
    for store in stores:
        store.stop()
    for store in stores:
        segment = min(store.data.glob("log/*.log"))
        backups[store] = segment, segment.read_bytes()
        os.truncate(segment, 4096)
        store.start()
    need(
        within(40, lambda: all("refusing reads" in str(it.health()[1]) for it in stores)),
        "set-up: the stores do not refuse reads",
    )
    for store in stores if CONTROL else stores[:1]:
        store.stop()
        backups[store][0].write_bytes(backups[store][1])
        store.start()

    def held() -> list[int]:
        return [it.status().get("store", {}).get("log", {}).get("messages", 0) for it in stores]

    need(within(60, lambda: min(held()) >= len(acked)), "set-up: repair did not copy the messages")
    is_served = within(60, lambda: missing(stores, acked) == 0)
    print("health:", stores[1].health()[1])
    print(
        f"the logs hold {held()} of {len(acked)} messages, and pages are {'whole' if is_served else 'still refused after 60 s'}"
    )
    sys.exit(not is_served)
