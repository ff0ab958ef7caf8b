"""A backup that is copied over a killed node's folder leaves silent holes in its rooms, and a removal spreads them to every node.

The node is stopped and backed up, data folder too (operating.md, Upgrade, step 2). Bob sends 30 more messages. The node is restarted once,
and later killed. The backup is copied back, as `cp -a`, `rsync -a` or `tar x` do, which leaves the marks in place as the manual asks.
That also leaves `rooms.db-wal`, which every kill leaves and no clean backup has. SQLite plays it onto the old `rooms.db`: new cursors, old messages.
`messages` then answers 200 without the 30, also after a restart, and health has no warning. When Ada removes Bob, with no purge,
her node lists only what it has, and the 30 are void on every node. With more in the WAL, the file is malformed and all rooms stay out of service.

With --old the node runs 0.3.0 until the kill. With --live it is only paused for the backup, which leaves the WAL out, and runs on until its WAL has begun anew.
--control deletes `rooms.db-wal` and `rooms.db-shm` at the restore.
"""

import os
import shutil
import signal
import sqlite3
import sys
import time
from contextlib import closing

from ..drivers.backups import back_up, confirm
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.programs import BINARY, old_release
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    a, b, _ = net.mixed_stores() if "--old" in sys.argv else net.stores()
    net.invite("relay")
    relay = net.join("relay", "relay", None)
    relay.program = old_release() if "--old" in sys.argv else BINARY
    relay.start()
    assume(within(30, relay.ready), "the relay is not ready")
    ada, bob, cy = User(relay, "ada"), User(a, "bob"), User(b, "cy")
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    sent: list[str] = []
    for member in (bob, cy):
        member.do("join", link=link)

    def send(count: int) -> None:
        for _ in range(count):
            sent.append(f"message {len(sent)}")
            bob.do("send", room=room, text=sent[-1], key=sent[-1])
        assume(within(15, lambda: ada.texts(room, limit=100) == sent), "Ada lacks messages before any fault")

    send(3)
    if "--live" in sys.argv:

        def checkpoint() -> None:
            with closing(sqlite3.connect(relay.data / "rooms.db")) as database:
                assume(
                    within(10, lambda: len(set(database.execute("PRAGMA wal_checkpoint").fetchone()[1:])) == 1),
                    "no checkpoint",
                )

        checkpoint()
        os.kill(relay.child.pid, signal.SIGSTOP)
        backup = back_up(relay, "backup", data=True)
        os.kill(relay.child.pid, signal.SIGCONT)
        for left in list(backup.rglob("rooms.db-*")):
            left.unlink()
        send(30)
        checkpoint()
    else:
        relay.stop()
        backup = back_up(relay, "backup", data=True)
        relay.start()
        send(30)
        relay.stop()
        relay.start()
    send(0)
    time.sleep(15)
    send(0)
    relay.crash()
    relay.program = BINARY

    shutil.copytree(backup, relay.home, dirs_exist_ok=True)
    if CONTROL:
        for left in relay.data.glob("rooms.db-*"):
            left.unlink()
    relay.start()
    confirm(relay)
    time.sleep(6)
    relay.stop()
    relay.start()
    time.sleep(6)
    status, page = ada.ask("messages", room=room, limit=100)
    say("health:", relay.health())
    if status != 200:
        finish(False, f"after the restore, `messages` gets {status} {page}")
    ada.do("remove", room=room, who=bob.do("me")["account"])
    time.sleep(6)
    here, there = len(page["messages"]), len(cy.texts(room, limit=100))
    finish(
        min(here, there) >= len(sent),
        f"of {len(sent)} acknowledged messages the restored node shows {here}; after its removal of Bob, another node shows {there}",
    )
