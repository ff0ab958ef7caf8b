"""All clocks are an hour ahead while Ada sends a message, which Bob's client gets by `updates`. They are put right. His node
stops and loses `rooms.db`, and she deletes the message. His client goes on from its cursor, and must hear of the deletion.

--slow leaves the network's clocks where they went, as if an hour had passed. Only Bob's node starts with the time of an hour before.
--control leaves the clocks right."""

import os
import sys
from tempfile import TemporaryDirectory
from unittest.mock import patch

from ..drivers.clocks import Clock
from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

SLOW = "--slow" in sys.argv

with TemporaryDirectory() as folder:
    clock, own = Clock(folder), Clock(folder, "own")
    with patch.dict(os.environ, clock.env), cluster("--nodes 5 --stores 3") as net:
        first, second = net.relays
        ada, bob = Person(first, "ada", pace=BRISK, rate=UNLIMITED), Person(second, "bob", pace=BRISK, rate=UNLIMITED)
        room = ada.do("create", name="garden", kind="public")["room"]
        bob.do("join", link=ada.do("link", room=room)["link"])
        cursor = bob.do("me")["cursor"]
        shown: set[str] = set()

        def follow() -> set[str]:
            global cursor
            news = bob.do("updates", after=cursor)
            cursor = news["cursor"]
            shown.update(it["id"] for it in news["messages"])
            shown.difference_update(it["id"] for it in news["deleted"])
            return shown

        clock.set(0 if CONTROL else 3600)
        message = ada.do("send", room=room, text="a mistake")["id"]
        need(within(20, follow), "set-up: the message did not come")
        second.kill()
        if not SLOW:
            clock.set(0)
        for path in second.data.glob("rooms.db*"):
            path.unlink()
        ada.do("delete", room=room, message=message)
        second.start(own.env)
        need(bob.texts(room, limit=500) == [], "set-up: the page still has the message")
        own.set(3600 if SLOW else 0)
        within(15, lambda: not follow())
        print(f"15 s after the page lost it, updates has not told of {len(shown)} of 1 deletions")
        sys.exit(bool(shown))
