"""In calm times, with 40 ms round trips and 2% loss, pages of a topic with chapters take far over the promised p99 of 1 s.

Chapters are 1 MB, and messages 20 kB. With --control the same topic has none.
"""

import sys
import time

from ..drivers.api import Json
from ..drivers.cluster import cluster
from ..drivers.history import fill
from ..drivers.steps import CONTROL, need

small = "" if CONTROL else "--set impairment.largest_chapter=1MB"
with cluster(f"--nodes 10 --stores 9 --cells 2 --rtt-ms 40 --loss-percent 2 {small}") as net:
    [relay] = net.relays
    time.sleep(3)
    for _ in range(40):
        fill([relay], ["t"], 12, 20_000)
        time.sleep(1)
    time.sleep(20)
    took = []
    for node in net.nodes:
        query: Json = {"limit": 50}
        while query:
            start = time.monotonic()
            status, page = node.page("t", **query)
            took.append(time.monotonic() - start)
            need(status == 200, f"a page got {status}")
            query = {"limit": 50, "before": page["older"]} if page["older"] and len(took) % 6 else {}
slow = sum(seconds > 1 for seconds in took)
print(f"slowest={max(took):.2f}s pages_over_1s={slow}/{len(took)}")
sys.exit(slow > len(took) / 100)
