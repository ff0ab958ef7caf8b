"""A node with a damaged page in its `rooms.db`."""

import sqlite3
from contextlib import closing

from leads_net import Person, start


def stopped_with_damage(net):
    """The node, its user, and their room with one message."""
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
    return home, ada, room
