"""A log that has lost nothing must not count as damaged, since three such keepers refuse reads.

All three stores are killed, or lose power, under load. Then their logs, and their whole folders, go to another disk.
"""

import itertools
import shutil
import sys
import threading
import time
from pathlib import Path

from ..drivers.history import Acked, missing
from ..drivers.losses import TOPICS, copy
from ..drivers.network import Network
from ..drivers.node import Node
from ..drivers.steps import within

acked: Acked = {}


def publish(store: Node, done: threading.Event) -> None:
    for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
        topic, text = TOPICS[number % 3], f"{time.time()}"
        status, reply = store.publish(topic, text)
        if status == 201:
            acked[reply["id"]] = (topic, text)
        time.sleep(0.01)


def move(folder: Path) -> None:
    folder.rename(aside := folder.with_name("aside"))
    copy(aside, folder)
    shutil.rmtree(aside)


with Network(bootstraps=3) as net:
    stores = net.grow(*["1GB"] * 3)
    faults = [(Node.crash, None), (Node.power_cut, None), (Node.stop, "log"), (Node.crash, "log")]
    for end, moved in [*faults, (Node.power_cut, "."), (Node.stop, ".")]:
        done, before = threading.Event(), len(acked)
        clients = [threading.Thread(target=publish, args=(it, done), daemon=True) for it in stores * 2]
        for client in clients:
            client.start()
        within(30, lambda: len(acked) > before + 100)
        for store in stores:
            end(store)
        done.set()
        for client in clients:
            client.join()
        for store in stores:
            if moved:
                move(store.data / moved)
            store.start()
        if not within(40, lambda: all(it.ready() for it in stores) and missing(stores, acked) == 0):
            sys.exit(f"pages are not whole after {end.__name__}, moving {moved}: {stores[0].health()[1]}")
    print(f"pages have all {len(acked)} acknowledged messages")
