"""A damaged page of `rooms.db` puts rooms out of service. The log and `doctor` must name the file."""

import sqlite3
from contextlib import closing

from founded import network
from harness import ledgerpost, need, within
from leads_net import Person, finish, start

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
    before = len(home.log())
    home.start()

    def complaints():
        ada.ask("messages", room=room)
        return [line for line in home.log()[before:].splitlines() if "malformed" in line or "damaged" in line]

    need(within(30, complaints), "set-up: the node did not meet the damage")
    doctor = ledgerpost("doctor", "--config", home.config).stdout
    print(complaints()[0], doctor, sep="\n")
    naming = sum("rooms.db" in text for text in (str(complaints()), doctor))
    finish(naming == 2, f"{naming} of the log and doctor name the damaged file")
