"""Older copies of a log's files, put back over the current ones, pass for the current log.

Five stores. The log folders of two of a topic's homes are backed up. More messages are acknowledged. All three homes are
stopped, and the two backups are copied back over the folders, as `cp -a`, `rsync -a` or `tar x` do: newer files stay.
That cuts one segment short. The two must not answer before they have caught up, so while the third home is off, pages
must be whole or refused. They are ready at once, report no damage, and serve pages that say they are complete and lack
acknowledged messages.

--control empties each log folder before the backup is copied in.
"""

import shutil
import subprocess
import sys
import time

from ..drivers.history import walk
from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.steps import CONTROL, need, within


def publish(node: Node, count: int) -> list[str]:
    ids = []
    for _ in range(count):
        status, reply = node.publish("general", "x" * 30_000)
        need(status == 201, f"set-up: a publish got {status} {reply}")
        ids.append(reply["id"])
    return ids


with Network(("ledger", "allowances = false"), bootstraps=3) as net:
    stores = net.grow(*["100MB"] * 5)  # Segments close at a sixteenth of that.
    (relay,) = net.grow(None)
    *restored, third = net.homes(relay, "general")
    acked = publish(relay, 20)
    time.sleep(2)
    for store in restored:
        subprocess.run(["cp", "-a", store.data / "log", store.home / "backup"], check=True)
    acked += publish(relay, 230)
    time.sleep(5)
    need(all(len(list((it.data / "log").glob("*.log"))) > 1 for it in restored), "set-up: no segment was closed")

    for store in [*restored, third]:
        store.stop()
    for store in restored:
        if CONTROL:
            shutil.rmtree(store.data / "log")
        subprocess.run(["cp", "-a", f"{store.home}/backup/.", store.data / "log"], check=True)
        store.start()
    time.sleep(15)
    for store in restored:
        print(store.name, "ready:", store.ready(), "damage:", store.status()["store"]["log"]["damage"])

    history = walk([relay], "general")
    hole = 0 if history is None else len(set(acked) - {it["id"] for it in history})
    print("with the third home off, history is", "refused" if history is None else f"served, and lacks {hole}")

    third.start()
    ready(*stores)
    need(
        within(30, lambda: set(acked) <= {it["id"] for it in walk([relay], "general") or []}),
        "set-up: history is not whole once all are back",
    )
    print(f"of {len(acked)} acknowledged messages, whole pages lacked {hole}")
    sys.exit(1 if hole else 0)
