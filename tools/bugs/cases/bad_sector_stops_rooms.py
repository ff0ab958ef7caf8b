"""A bad sector under `rooms.db` is damage, though a read that fails for a moment is none. Rooms go on, with their marks.

--control: no sector is bad.
"""

import sqlite3
from contextlib import closing

from ..drivers.disks import spoil, with_sectors
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, within

with Network() as net:
    home = net.start(3, 1)[-1]
    ada, bob = Person(home, "ada"), Person(home, "bob")
    room = ada.room("Garden", bob)
    ada.do("mark_read", room=room, message=bob.do("send", room=room, text="read")["id"])
    bob.do("send", room=room, text="unread")
    home.stop()
    file = home.data / "rooms.db"
    with closing(sqlite3.connect(file)) as database:
        [(page,)] = database.execute("SELECT rootpage FROM sqlite_master WHERE name = 'posts'")
    with_sectors(net, home)
    spoil(home, file, [] if CONTROL else [page - 1])
    home.start()
    ready(home)

    def state() -> list[int]:
        return [it["unread"] for it in ada.insist("me")[1].get("rooms", [])]

    within(10, lambda: state() == [1])
    kept = len(list(home.data.glob("rooms.db.damaged-*[0-9]")))
    finish((state(), kept) == ([1], not CONTROL), f"her unread counts are {state()}, and {kept} old files were kept")
