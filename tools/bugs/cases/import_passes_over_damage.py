"""`import` says that the network holds all of a folder's messages, and exits with 0, though it could not read the folder.

Three stores take 300 messages. One's folder is kept, and all three then go back to folders from before, so only that one has them.
The import meets EIO at every read of the log, as from a disk with a loose cable. It must fail or warn: its operator would otherwise
discard the only copy. A second import, with the disk sound, shows how many it had left out.

--short: in place of EIO, the copy of the folder was cut off halfway through the segment, as its manifest shows.
--flipped: one sector of the copy is zeros. --control: the first import has a sound folder.
"""

import re
import shutil
import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

from ..drivers.disks import READS, Disk
from ..drivers.history import fill, missing
from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, finish, need, need_own_namespaces, within


def stopped(stores: Sequence[Node], change: Callable[[Node], object]) -> None:
    for store in stores:
        store.stop()
    for store in stores:
        change(store)
    for store in stores:
        store.start()
    ready(*stores)


def go_back(store: Node) -> None:
    store.data.rename(store.home / "apart")
    (store.home / "before").rename(store.data)


need_own_namespaces()
with Network() as net:
    stores, disk = net.start(3), Disk(net)
    fill(stores, ["earlier"], 3)
    stopped(stores, lambda store: shutil.copytree(store.data, store.home / "before"))
    acked = fill(stores, [f"topic-{n}" for n in range(10)], 300)
    stopped(stores, go_back)
    need(within(20, lambda: missing(stores, acked) == len(acked)), "set-up: the network still has the messages")

    def bring_in(folder: Path) -> bool:
        done = subprocess.run(
            [BINARY, "import", folder, "--config", stores[1].config],
            env=disk.env,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        print(f"import exits with {done.returncode}: {done.stdout.strip().splitlines()[-1]}")
        return done.returncode == 0 and not re.search("damage|warn|cannot", done.stdout)

    copy = shutil.copytree(stores[0].home / "apart", net.folder / "copy")
    segment = max(copy.glob("log/*.log"), key=lambda path: path.stat().st_size)
    with open(segment, "r+b") as file:
        file.seek(segment.stat().st_size // 2 // 4096 * 4096)
        if "--short" in sys.argv:
            file.truncate()
        elif "--flipped" in sys.argv:
            file.write(bytes(4096))
        elif not CONTROL:
            disk.fail(READS, copy / "log")
    says_all_is_well = bring_in(copy)
    lacking = missing(stores, acked)
    need(bring_in(stores[0].home / "apart") and missing(stores, acked) == 0, "set-up: a sound folder was not imported")
    finish(
        not (says_all_is_well and lacking),
        f"the first import {'reported success' if says_all_is_well else 'failed or warned'}, and left out {lacking} of {len(acked)} messages",
    )
