"""`doctor` must fail for a store that cannot start, since `data` or `data/log` is a link to a disk that is not mounted.

With --control the disk is there.
"""

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    store, missed = net.stores(4)[-1], 0
    store.stop()
    disk = net.folder / "disk"
    for folder in (store.data, store.data / "log"):
        folder.rename(disk)
        folder.symlink_to(disk if CONTROL else net.folder / "unmounted" / "disk")
        passes = store.cli("doctor").returncode == 0
        store.start()
        assume(within(20, lambda: not store.running() or store.health()[0]), "the node neither started nor failed")
        say(f"doctor passes: {passes}; {store.log().splitlines()[-1]}")
        missed += passes != store.running()
        store.stop()
        folder.unlink()
        disk.rename(folder)
    finish(not missed, f"doctor misjudges {missed} of 2")
