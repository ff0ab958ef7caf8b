"""Reads of a sound rooms.db that fail for a moment must cost nothing that it holds.

Four relays each confirm a read mark, and are killed. Three of them start under strace, which fails a few reads of rooms.db.
SQLite reports that as corruption. --control: no read fails.
"""

import subprocess
import time
from pathlib import Path

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, finish, need

FAILING = [None] * 4 if CONTROL else [None, "14..16", "20..25", "30..35"]

with Network() as net:
    relays, readers = net.start(3, 4)[3:], []
    for node in relays:
        ada, bob = Person(node, "ada"), Person(node, "bob")
        room = ada.room("Garden", bob)
        for number in range(5):
            bob.do("send", room=room, text=f"m{number}")
        time.sleep(1)
        need(ada.do("mark_read", room=room)["unread"] == 0, "set-up: the mark did not hold")
        node.kill()
        readers.append(ada)
    for node, when in zip(relays, FAILING, strict=True):
        if not when:
            node.start()
            continue
        strace: list[str | Path] = [
            "strace",
            "-D",
            "-f",
            "-qq",
            "-o",
            node.home / "trace",
            "-P",
            node.data / "rooms.db",
        ]
        strace += ["-etrace=pread64", f"-einject=pread64:error=EIO:when={when}"]
        with open(node.home / "log.txt", "a") as log:
            node.process = subprocess.Popen([*strace, BINARY, "node", "--config", node.config], stdout=log, stderr=log)
    ready(*relays)
    for ada in readers:
        ada.insist("me")
    time.sleep(12)
    unread = [[room["unread"] for room in ada.do("me")["rooms"]] for ada in readers]
    need(CONTROL or any("INJECTED" in (it.home / "trace").read_text() for it in relays[1:]), "set-up: no read failed")
    renewed = sum("was damaged" in node.log() for node in relays)
    finish(unread == [[0]] * 4 and not renewed, f"unread after the start: {unread}; {renewed} files were made anew")
