"""A node aborts if the disk of its data and of its own log is full.

A store and a relay share that disk. It fills before their first start, at several points of that start, and while they run.
A node may exit with 1, or run and refuse with a reason. With room again, both must serve, and nothing may be lost.
--control: their logs are on another disk.
"""

import os
import shutil
import sys
from pathlib import Path

from ..drivers.disks import fill_up, small_disk
from ..drivers.history import fill, missing
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.programs import sh
from ..drivers.steps import CONTROL, need, need_own_namespaces, within

need_own_namespaces()
with Network(bootstraps=3) as net:
    sound, disk = net.grow(*["1GB"] * 3), Path("/dev/shm/disk")
    ends: list[int] = []
    small_disk(disk, "200m")
    store, relay = nodes = [net.add("50MB"), net.add()]
    for node in nodes:
        node.data.mkdir(exist_ok=True)
        node.data.symlink_to(shutil.move(node.data, disk / node.name))
        if not CONTROL:
            (node.home / "log.txt").symlink_to(disk / f"{node.name}.txt")
            (node.home / "log.txt").touch()

    def start() -> None:
        for node in nodes:
            # The end of a log's last page is room too.
            with open(node.home / "log.txt", "ab") as log:
                log.truncate(-(-log.tell() // 4096) * 4096)
            node.start()
        for node in nodes:
            need(within(60, lambda: not node.running() or node.health()[1]), "set-up: a node neither ran nor ended")

    def stop() -> None:
        for node in nodes:
            node.stop()
            ends.append(node.child.returncode)

    for room in (0, 8, 64, 512, 4096):
        ballast = fill_up(disk, leave=room << 10)
        # Other file systems need room for a new name too.
        sh(f"mount -o remount,nr_inodes={1 + len(list(disk.rglob('*'))) + room} {disk}")
        start()
        stop()
        ballast.unlink()
    start()
    ready(*nodes)
    acked = fill(nodes, ["a", "b", "c"], 30)
    ballast = fill_up(disk)
    for _ in range(2):
        for number in range(200):
            via = nodes[number % 2]
            text, key = f"{number} ".ljust(5000, "x"), os.urandom(8).hex()
            status, answer = via.publish(f"t{number % 9}", text, key)
            if status == 201:
                acked[answer["id"]] = f"t{number % 9}", text
            elif via.running():
                need(status == 503 and answer["message"], f"a publish on the full disk got {status} {answer}")
        stop()
        start()
    stop()
    ballast.unlink()
    start()
    ready(*nodes)
    acked |= fill(nodes, ["a", "b", "c"], 30)
    need(missing(sound + nodes, acked) == 0, "acknowledged messages are missing")
    aborts = sum(it not in (0, 1, -15) for it in ends)
    print(f"exits={ends}\naborts={aborts}")
    sys.exit(aborts > 0)
