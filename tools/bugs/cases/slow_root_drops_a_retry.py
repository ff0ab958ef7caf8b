"""A stream misses an acknowledged retry that follows repair's copy of the failed try, if its root has a slow disk.

Five stores, of which a spare is off, and two homes take 300 ms to sync. Publishes fail while the homes' clocks are wrong
for a moment, and only the other spare takes them. A stream begins on each topic a few seconds later, and then the retry
is sent and acknowledged. Each stream must give it once (P27).

--control: the disks are quick.
"""

import struct
import sys
import time
from collections import Counter

from ..drivers.api import Json
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.programs import library
from ..drivers.steps import CONTROL, each, need, within

SYNC_MS = "0" if CONTROL else "300"


def set_clocks(seconds: int) -> None:
    with open(skew, "r+b") as file:
        file.write(struct.pack("q", seconds))


def publish(topic: str) -> int:
    return writer.publish(topic, "twice", key="k")[0]


def listen_and_retry(at: int) -> list[Json] | None:
    time.sleep(2.5 + at / 16)
    heard = reader.listen(topics[at])
    return heard if publish(topics[at]) == 201 else None


def count(heard: list[Json], text: str) -> int:
    return sum(it.get("text") == text for it in heard)


with Network(("ledger", "allowances = false"), bootstraps=3) as net:
    *stores, writer, reader = net.grow(*["1GB"] * 5, None, None)
    names = [f"t{it}" for it in range(400)]
    groups = each(lambda topic: frozenset(net.homes(writer, topic)), names, 4)
    homes = Counter(groups).most_common(1)[0][0]
    topics = [topic for topic, group in zip(names, groups) if group == homes][:64]
    (skew := net.folder / "skew").write_bytes(bytes(8))
    shims = " ".join(library(net.folder, it) for it in ("skew.c", "slow_sync.c"))
    for store, delay in zip(homes, ("0", SYNC_MS, SYNC_MS)):
        store.stop()
        store.env = {"LD_PRELOAD": shims, "SKEW_FILE": str(skew), "SYNC_MS": delay}
        store.start()
        ready(store)
    time.sleep(5)
    next(it for it in stores if it not in homes).stop()
    time.sleep(15)

    set_clocks(-3600)
    statuses = each(publish, topics, 64)
    set_clocks(0)
    need(201 not in statuses, "set-up: a first try was acknowledged")
    streams = [it for it in each(listen_and_retry, range(len(topics)), 64) if it is not None]
    need(streams, "set-up: no retry was acknowledged")
    each(lambda topic: writer.publish(topic, "after"), topics)
    within(70, lambda: all(count(it, "twice") for it in streams))
    print("streams by their copies of the retry and of the next message:")
    print(Counter((count(it, "twice"), count(it, "after")) for it in streams))
    wrong = sum(count(it, "twice") != 1 for it in streams)
    print(f"{wrong} of {len(streams)} streams did not give an acknowledged retry once")
    sys.exit(wrong > 0)
