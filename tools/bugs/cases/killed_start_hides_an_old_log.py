"""A start that is killed before its first save forgets that the log alone went back, so whole pages have a hole.

Three stores are stopped just after some publishes, and each gets an older backup of `log/`. Each is started, killed once
it has written its note in memory, and started again. That note names a process which never saved, so the next start takes
the whole folder for restored, which is no damage. Nobody gives anything up, so pages must be whole or refused.

--control: no start is killed.
"""

import shutil
import time
from contextlib import suppress

from ..drivers.history import fill
from ..drivers.losses import TOPICS, copy, demand_no_hole
from ..drivers.network import Network
from ..drivers.node import Node
from ..drivers.steps import CONTROL, each, need


def kill_as_it_starts(store: Node) -> None:
    (note,) = (it for it in store.notes if "-runs-" not in it.name)
    old, deadline = note.read_bytes(), time.monotonic() + 30
    store.start()
    while True:
        need(time.monotonic() < deadline, "set-up: the store wrote no note")
        with suppress(FileNotFoundError):
            if note.read_bytes() not in (old, b""):
                break
    store.child.kill()
    store.child.wait()


with Network(bootstraps=3) as net:
    stores = net.grow(*["1GB"] * 3)
    acked = fill(stores, TOPICS, 48)
    time.sleep(2)
    for store in stores:
        copy(store.data / "log", store.home / "backup")
    acked |= fill(stores, TOPICS, 48)
    each(lambda store: store.stop(), stores)
    for store in stores:
        shutil.rmtree(store.data / "log")
        copy(store.home / "backup", store.data / "log")
        if not CONTROL:
            kill_as_it_starts(store)
    for store in stores:
        store.start()
    demand_no_hole(stores, acked)
