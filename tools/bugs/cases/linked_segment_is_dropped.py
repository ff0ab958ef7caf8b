"""A log file that was moved to another disk, with a symbolic link in its place, counts as lost, and whole pages lack its messages.

Three stores are stopped. Each has its closed segments moved to another folder and linked, and is started. Every byte can be read through
the links, yet whole pages lack the messages. The stores are then stopped, the files moved back, and the stores started again.

--one: only one store's files are linked, and its fellows make up for it. --control: the links are hard ones.
"""

import os
import sys
import time
from collections.abc import Callable
from pathlib import Path

from ..drivers.history import fill, missing
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    stores = net.start(
        3, size="64MB", edit=lambda text: text.replace("\n[ledger]\n", "\n[ledger]\nallowances = false\n")
    )
    acked = fill(stores, [f"t{n}" for n in range(16)], 400, size=30_000)
    moved: dict[Path, Path] = {}

    def restart(change: Callable[[], object]) -> int | None:
        for store in stores:
            store.stop()
        change()
        for store in stores:
            store.start()
        ready(*stores)
        time.sleep(15)
        return missing(stores, acked)

    def link() -> None:
        for store in stores[:1] if "--one" in sys.argv else stores:
            (store.home / "other").mkdir()
            for file in sorted((store.data / "log").glob("*.log"))[:-1]:
                moved[file] = file.rename(store.home / "other" / file.name)
                (os.link if CONTROL else os.symlink)(moved[file], file)
        need(moved, "set-up: no segment was closed")

    def put_back() -> None:
        for file, target in moved.items():
            file.unlink(missing_ok=True)
            target.rename(file)

    linked = restart(link)
    back = restart(put_back)
    finish(
        linked == back == 0,
        f"whole pages lack {linked} of {len(acked)} messages with the links, and {back} with the files back in place",
    )
