"""No peer can make a node's memory grow without bound (P62).

One of five stores is killed. A stranger with a new key then asks another for word of a topic, and withdraws that at
once, as fast as it is read (`Overhear` and `Enough`). Each pair leaves a timer behind, since a keeper is missing, and
the store takes only 4,096 of those away in a second. The stranger is never refused, and owes nothing.
With --control no store is killed.
"""

import os
import sys
import time
from pathlib import Path

from ..drivers.network import Network
from ..drivers.node import Node
from ..drivers.peer import CAPPED, Peer, overhear_and_withdraw
from ..drivers.steps import CONTROL, need

PAIRS, AT_ONCE = 12_000_000, 600


def resident(node: Node) -> float:
    return int(Path(f"/proc/{node.pid}/statm").read_text().split()[1]) * 4096 / 1e6


with Network(options=CAPPED) as net:
    stores = net.grow(*["10GB"] * 5)
    store = stores[1]
    if not CONTROL:
        stores[4].kill()
    for number in range(10):
        store.publish(f"topic{number}", "a dead link shows only when it is used")
    time.sleep(4)
    stranger = Peer(store)
    need(stranger.greet(), "set-up: no welcome")
    frames, sizes = overhear_and_withdraw([os.urandom(16) for _ in range(AT_ONCE)]), [resident(store)]
    for _ in range(4):
        for _ in range(PAIRS // AT_ONCE // 4):
            if not stranger.closed:
                stranger.send(*frames, size=30_000)
        stranger.wait(lambda: False, 1)
        need(store.child.poll() is None, f"the store has stopped: {store.last_words()}")
        sizes.append(resident(store))
    stranger.close()
    time.sleep(12)
    left = resident(store)
    print(
        f"over {PAIRS:,} pairs the store's memory went {', '.join(f'{it:.0f}' for it in sizes)} MB, and is {left:.0f} MB 12 s after the stranger has gone"
    )
    sys.exit(left - sizes[0] > 40)
