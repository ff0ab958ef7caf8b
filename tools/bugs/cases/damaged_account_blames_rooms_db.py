"""For a damaged row of `accounts.db`, the log tells the operator to remove `rooms.db`, which is sound."""

import sqlite3
from contextlib import closing

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import finish, need, within

with Network() as net:
    *_, home = net.start(3, 1)
    Person(home, "ada").room("Garden")
    home.stop()
    with closing(sqlite3.connect(home.home / "accounts.db")) as database, database:
        cut = database.execute("UPDATE saved SET value = substr(value, 1, length(value) / 2)").rowcount
    need(cut, "set-up: the file has no account")
    before = len(home.log())
    home.start()

    def complaints() -> list[str]:
        return [line for line in home.log()[before:].splitlines() if ".db" in line]

    need(within(30, complaints), "set-up: the node did not meet the damage")
    finish("rooms.db" not in complaints()[0], f"of the damaged account the log says: {complaints()[0]}")
