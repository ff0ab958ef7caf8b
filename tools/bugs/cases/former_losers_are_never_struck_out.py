"""Stores that join during a loss on three keepers go on refusing reads after all three have their files back.

Three stores lose the end of a segment, and refuse reads. Eleven more join, so some groups have none of the three.
All three then put their files back, as health says. Every store must become ready, and pages whole.

--control: the files are put back before the others join.
"""

import sys
import time

from ..drivers.history import fill, missing
from ..drivers.losses import cut_segment, start_refusing
from ..drivers.network import Network
from ..drivers.steps import CONTROL, within

with Network(bootstraps=3) as net:
    losers = net.grow(*["1GB"] * 3)
    acked = fill(losers, [f"t{it}" for it in range(24)], 96)
    time.sleep(3)
    for store in losers:
        store.stop()
    backups = {it: cut_segment(it) for it in losers}
    start_refusing(losers)
    if not CONTROL:
        start_refusing([net.add("1GB") for _ in range(11)])
        time.sleep(60)
    for store, put_back in backups.items():
        store.stop()
        put_back()
        store.start()
    if CONTROL:
        net.grow(*["1GB"] * 11)
    is_served = within(60, lambda: all(it.ready() for it in net.nodes) and missing(losers, acked) == 0)
    refusing = sum("refusing reads" in str(it.health()[1]) for it in net.nodes)
    print("pages are whole" if is_served else f"{refusing} of 14 stores still refuse reads with all files back")
    sys.exit(not is_served)
