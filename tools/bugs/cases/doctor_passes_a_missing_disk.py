"""`doctor` must fail for a store that cannot start, since `data` or `data/log` is a link to a disk that is not mounted.

With --control the disk is there.
"""

import sys

from operator_rooms import need, stores, verdict
from ops import network, say, within

with network() as net:
    store, missed = stores(net, 4)[-1], 0
    store.stop()
    disk = net.folder / "disk"
    for folder in (store.data, store.data / "log"):
        folder.rename(disk)
        folder.symlink_to(disk if "--control" in sys.argv else net.folder / "unmounted" / "disk")
        passes = store.cli("doctor").returncode == 0
        store.start()
        need(within(20, lambda: not store.running() or store.health()[0]), "the node neither started nor failed")
        say(f"doctor passes: {passes}; {store.log().splitlines()[-1]}")
        missed += passes != store.running()
        store.stop()
        folder.unlink()
        disk.rename(folder)
    verdict(missed, f"doctor misjudges {missed} of 2")
