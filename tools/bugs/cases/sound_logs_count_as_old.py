"""A log that has lost nothing must not count as damaged, since three such keepers refuse reads.

All three stores are killed, or lose power, under load. Then their logs, and their whole folders, go to another disk.
"""

import itertools
import shutil
import sys
import threading
import time

from core_net import Store, network
from harness import missing, within
from losses_net import TOPICS, copy

acked = {}


def publish(store, done):
    for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
        topic, text = TOPICS[number % 3], f"{time.time()}"
        status, reply = store.publish(topic, text)
        if status == 201:
            acked[reply["id"]] = (topic, text)
        time.sleep(0.01)


def move(folder):
    folder.rename(aside := folder.with_name("aside"))
    copy(aside, folder)
    shutil.rmtree(aside)


with network() as net:
    stores = net.grow(*["1GB"] * 3)
    faults = [(Store.crash, None), (Store.power_cut, None), (Store.stop, "log"), (Store.crash, "log")]
    for end, moved in [*faults, (Store.power_cut, "."), (Store.stop, ".")]:
        done, before = threading.Event(), len(acked)
        clients = [threading.Thread(target=publish, args=(it, done), daemon=True) for it in stores * 2]
        for client in clients:
            client.start()
        within(30, lambda enough=before + 100: len(acked) > enough)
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
            sys.exit(f"pages are not whole after {end.__name__}, moving {moved}: {stores[0].health()}")
    print(f"pages have all {len(acked)} acknowledged messages")
