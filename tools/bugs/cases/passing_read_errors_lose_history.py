"""A store deletes sound log files after three seconds of EIO, so a short outage of shared storage loses all acknowledged messages.

Three stores share storage that fails reads, writes and syncs of their logs for three seconds, while somebody asks for a page. No byte
is harmed. Afterwards the segments have been deleted, all are ready, and whole pages are empty. A failing disk must evict nothing
(storage.md, Room).

--one: only one store's disk fails. It deletes its segment too, and its fellows make up for that. --control: only writes and syncs fail.
"""

import sys
import time

from ..drivers.disks import READS, SYNCS, WRITES, Disk, uncache
from ..drivers.history import fill, missing
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.steps import CONTROL, finish, need, need_own_namespaces, within

need_own_namespaces()
with Network() as net:
    disk = Disk(net)
    stores = net.start(3, env=disk.env)
    acked = fill(stores, [f"topic-{n}" for n in range(10)], 300)
    time.sleep(3)
    segments = [path for store in stores for path in store.data.glob("log/*.log")]
    for store in stores:
        uncache(*(store.data / "log").iterdir())
    disk.fail(
        WRITES | SYNCS | (0 if CONTROL else READS), stores[0].data / "log" if "--one" in sys.argv else "/data/log"
    )
    end = time.monotonic() + 3
    while time.monotonic() < end:
        stores[0].call("GET", "/v1/topics/topic-0/messages", timeout=0.5)
        time.sleep(0.2)
    disk.mend()
    time.sleep(15)
    ready(*stores)
    need(within(20, lambda: missing(stores, acked) is not None), "set-up: pages stay refused")
    lost, deleted = missing(stores, acked), sum(not path.exists() for path in segments)
    print("health:", stores[0].call("GET", "/v1/health"))
    for store in stores:
        store.stop()
    held = [len(store.held() & set(acked)) for store in stores]
    finish(
        not lost and not deleted,
        f"{deleted} of {len(segments)} segments were deleted; whole pages lack {lost} of {len(acked)} messages, and the logs hold {held}",
    )
