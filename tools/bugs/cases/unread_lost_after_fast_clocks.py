"""All clocks are 3 days ahead for a few seconds, in which one message is sent. They are put right, 40 more follow, and Bob reads
them all. His node stops and loses `rooms.db`. Five messages that mention him come meanwhile, and must be unread when it is back.
The same holds where he imports an export from before those five.

--control leaves the clocks right."""

import os
import sys
import time
from tempfile import TemporaryDirectory
from unittest.mock import patch

from ..drivers.clocks import DAY, Clock
from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with TemporaryDirectory() as folder:
    clock = Clock(folder)
    with patch.dict(os.environ, clock.env), cluster("--nodes 6 --stores 3") as net:
        first, second, third = net.relays
        ada, bob, moved = (
            Person(first, "ada", pace=BRISK, rate=UNLIMITED),
            Person(second, "bob", pace=BRISK, rate=UNLIMITED),
            Person(third, "moved", pace=BRISK, rate=UNLIMITED),
        )
        room = ada.do("create", name="garden", kind="public")["room"]
        bob.do("join", link=ada.do("link", room=room)["link"])
        clock.set(0 if CONTROL else 3 * DAY)
        time.sleep(2)
        ada.do("send", room=room, text="early")
        need(within(20, lambda: bob.texts(room, limit=500)), "set-up: the message did not come")
        clock.set(0)
        time.sleep(2)
        for number in range(40):
            ada.do("send", room=room, text=f"read {number}")
        need(within(20, lambda: len(bob.texts(room, limit=500)) == 41), "set-up: the messages did not come")
        bob.do("mark_read", room=room)
        # This saves the account, with its mark.
        bob.do("notify", room=room, level="all")
        export = bob.do("export")["account"]
        second.kill()
        for path in second.data.glob("rooms.db*"):
            path.unlink()
        for number in range(5):
            ada.do("send", room=room, text=f"@bob unread {number}")
        second.start()
        moved.do("import", account=export, keep=True)
        need(
            within(30, lambda: all(len(it.texts(room, limit=500)) == 46 for it in (bob, moved))),
            "set-up: the room was not read",
        )
        time.sleep(3)
        counts = [it.do("me")["rooms"][0]["mentions"] for it in (bob, moved)]
        print(
            f"of 5 mentions that he never saw, {counts[0]} are unread after the lost rooms.db, and {counts[1]} after the import"
        )
        sys.exit(counts != [5, 5])
