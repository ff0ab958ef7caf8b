"""`peers --operators` does not show who filled a store, as operating.md ("A full disk") says it does.

Two operators upload 10 MB each to three stores of 1 GB, and one of those stores is asked.
1. What came through that store's own node is not metered, so its own operator's row says about 0 B.
2. After a clean restart the other's row says 0 B too, though fairness.md says "A restart clears nothing". A meter is saved
   only once it has grown by a sixteenth of its scale (`UNSAVED` in ledger/src/allowance/mod.rs), and not at a stop.

--control: all comes through the other operator's node, and there is no restart.
"""

import os
import sys
import time
from pathlib import Path

from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.programs import ledgerpost, run
from ..drivers.steps import CONTROL

SIZE = 10_000_000


def upload(node: Node, file: Path) -> None:
    room = ledgerpost("room", "create", "Files", "--config", node.config).stdout.strip()
    run("room", "upload", room, file, "--config", node.config)


def listed(node: Node) -> list[float]:
    """Megabytes of disk: (its own operator's, all others')."""
    rows = node.call("GET", "/v1/operators")[1]["operators"]
    return [sum(it["disk"]["used"] for it in rows if it["own"] == own) / 1e6 for own in (True, False)]


with Network() as net:
    here, there, _ = stores = net.grow(*["1GB"] * 3)
    file = net.folder / "file.bin"
    file.write_bytes(os.urandom(SIZE))
    upload(there if CONTROL else here, file)
    upload(there, file)
    time.sleep(3)
    before = listed(here)
    if not CONTROL:
        here.child.terminate()
        here.child.wait()
        here.start()
        ready(*stores)
        time.sleep(3)
    after = listed(here)
    print(
        f"of 20 MB on its disk, the store lists {before[0]:.1f} MB for its own operator and {before[1]:.1f} MB for others; later {after[0]:.1f} and {after[1]:.1f}"
    )
    sys.exit(min(sum(before), sum(after)) < 18)
