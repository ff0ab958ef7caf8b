"""A loss on three keepers is forgotten when stores join and leave again, so whole pages have a lasting hole.

Three stores lose the end of a segment, and refuse reads. Six new ones join, and five of those `leave` again.
Nobody gives anything up or puts files back, so every page must be refused.

--control: nobody leaves.
"""

import sys
import time

from ..drivers.history import fill, missing
from ..drivers.losses import cut_segment, start_refusing
from ..drivers.network import Network
from ..drivers.steps import CONTROL, each

TOPICS = [f"t{it}" for it in range(24)]

with Network(bootstraps=3) as net:
    losers = net.grow(*["1GB"] * 3)
    acked = fill(losers, TOPICS, 96)
    time.sleep(3)
    for store in losers:
        store.stop()
    for store in losers:
        cut_segment(store)
    start_refusing(losers)
    stayer, *leavers = [net.add("1GB") for _ in range(6)]
    start_refusing([stayer, *leavers])
    time.sleep(45)
    each(lambda store: net.run("leave", "--config", store.config), [] if CONTROL else leavers)
    time.sleep(25)
    holes = each(lambda topic: missing([stayer], {key: it for key, it in acked.items() if it[0] == topic}), TOPICS)
    print(f"{sum(map(bool, holes))} of {len(TOPICS)} topics are served as whole, and lack acknowledged messages")
    sys.exit(any(holes))
