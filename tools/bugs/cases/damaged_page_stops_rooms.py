"""One damaged page of `rooms.db` stops all rooms until the operator removes the file, though the network has all that it held.

--control: the file is removed.
"""

import sqlite3
from contextlib import closing

from founded import network
from leads_net import CONTROL, Person, finish, start

with network() as net:
    *_, home = start(net, 3, 1)
    ada = Person(home, "ada")
    room = ada.room("Garden")
    ada.do("send", room=room, text="a needle")
    home.stop()
    file = home.data / "rooms.db"
    with closing(sqlite3.connect(file)) as database:
        (size,) = database.execute("PRAGMA page_size").fetchone()
        (page,) = database.execute("SELECT rootpage FROM sqlite_master WHERE name = 'posts'").fetchone()
    with file.open("r+b") as raw:
        raw.seek((page - 1) * size)
        raw.write(bytes(size))
    if CONTROL:
        file.unlink()
    home.start()
    status, _ = ada.insist("messages", room=room)
    finish(status == 200, f"up to 30 s after the start a page gets {status}")
