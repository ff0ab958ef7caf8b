"""Read errors that pass must not cost a node its signed balances, even if its neighbours meet the same fault.

As failed_sync_drops_ledger.py, for reads. Three stores start while their shared storage answers reads of state.redb with EIO, for two seconds.
No byte is harmed. A node may refuse to start, and is then started again. Each moves its sound file aside instead, and all balances go back.

--control: the reads fail with ETIMEDOUT, which stops the start.
"""

import errno
import time
from collections.abc import Sequence

from ..drivers.disks import READS, Disk
from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.steps import CONTROL, finish, need, need_own_namespaces, within


def totals(nodes: Sequence[Node]) -> dict[tuple[str, str], int]:
    return {
        (node.name, peer["id"]): sum(peer["checkpoint"]["owed"].values())
        for node in nodes
        for peer in node.peers().values()
        if peer["checkpoint"]
    }


need_own_namespaces()
with Network() as net:
    disk = Disk(net)
    stores = net.start(3, size="20GB", env=disk.env)
    fill(stores, [f"topic-{n}" for n in range(50)], 600, size=60_000)
    need(
        within(90, lambda: len(totals(stores)) == 6 and min(totals(stores).values()) > 10_000),
        "set-up: too little is signed",
    )
    before = totals(stores)
    for store in stores:
        store.stop()
    disk.fail(READS, "state.redb", errno.ETIMEDOUT if CONTROL else errno.EIO)
    for store in stores:
        store.start()
    time.sleep(2)
    disk.mend()
    for store in stores:
        store.stop()
    for store in stores:
        store.start()
    ready(*stores)
    time.sleep(10)
    after = totals(stores)
    back = sum(after.get(link, 0) < total for link, total in before.items())
    finish(not back, f"{back} of {len(before)} signed balances rolled back")
