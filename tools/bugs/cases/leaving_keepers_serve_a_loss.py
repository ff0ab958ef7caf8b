"""While stores leave a group that refuses reads after a loss, whole pages with a hole are served.

Three stores lose the end of a segment, and refuse reads. Three new ones join, and refuse them too. The damaged three
then `leave`. Nobody gives anything up, so every page must be refused.

--control: nobody leaves.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from ..drivers.history import fill, missing
from ..drivers.losses import cut_segment, start_refusing
from ..drivers.network import Network
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL

TOPICS = [f"t{it}" for it in range(7)]


def read(turn: int) -> int | None:
    topic = TOPICS[turn % len(TOPICS)]
    return missing([net.nodes[turn % len(net.nodes)]], {key: it for key, it in acked.items() if it[0] == topic})


with Network(bootstraps=3) as net:
    losers = net.grow(*["1GB"] * 3)
    acked = fill(losers, TOPICS, 98)
    time.sleep(3)
    for store in losers:
        store.stop()
    for store in losers:
        cut_segment(store)
    start_refusing(losers)
    start_refusing([net.add("1GB") for _ in range(3)])
    time.sleep(30)
    for store in [] if CONTROL else losers:
        subprocess.Popen([BINARY, "leave", "--config", store.config], stdout=subprocess.DEVNULL)
    with ThreadPoolExecutor(200) as pool:
        reads = []
        for turn in range(300):
            reads.append(pool.submit(read, turn))
            time.sleep(0.05)
    holed = sum(bool(it.result()) for it in reads)
    print(f"{holed} of {len(reads)} pages were served as whole, and lack acknowledged messages")
    sys.exit(holed > 0)
