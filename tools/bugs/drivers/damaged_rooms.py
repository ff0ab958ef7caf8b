"""A node whose `rooms.db` is gone, or has a damaged page."""

import sqlite3
from contextlib import closing

from .network import Network
from .node import Node
from .people import Person


def remove_rooms_db(node: Node) -> None:
    for path in node.data.glob("rooms.db*"):
        path.unlink()


def stopped_with_damage(net: Network) -> tuple[Node, Person, str]:
    """The node, its user, and their room with one message."""
    *_, home = net.start(3, 1)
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
