"""A row that is damaged in `rooms.db` must not replace its sound copy in `room-records`.

Ada bans Cy. The rows of the room's records are damaged while their node is off. It runs on until stores have dropped the
records, and its operator then removes `rooms.db`, as the manual says. --control: nothing is damaged.
"""

import sqlite3
import time
from contextlib import closing

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    home = net.start(3, 1, edit=lambda text: text.replace("\n[store]\n", '\n[store]\nretention = "20s"\n'))[-1]
    ada, cy = Person(home, "ada"), Person(home, "cy")
    room = ada.room("Garden", cy, kind="public")
    ada.do("remove", room=room, who=cy.id, ban=True)
    home.stop()
    with closing(sqlite3.connect(home.data / "rooms.db")) as database, database:
        rows = database.execute("SELECT key, value FROM saved").fetchall()
        copy = (home.home / "room-records").read_bytes()
        rows = [(value.replace(bytes.fromhex(ada.id), bytes(32)), key) for key, value in rows if key in copy]
        need(rows, "set-up: no record was found")
        database.executemany("UPDATE saved SET value = ? WHERE key = ?", [] if CONTROL else rows)
    home.start()
    ready(home)
    time.sleep(45)
    home.stop()
    for file in home.data.glob("rooms.db*"):
        file.unlink()
    home.start()
    ready(home)

    def state() -> list[int]:
        return [it.insist("send", room=room, text="hello")[0] for it in (ada, cy)]

    finish(within(10, lambda: state() == [200, 403]), f"Ada's and Cy's sends get {state()}")
