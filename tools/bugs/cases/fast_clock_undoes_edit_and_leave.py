"""All clocks are 40 days ahead for a few seconds, in which Ada sends a message. They are put right. She edits
the message, and Eve leaves the room and her direct room with Bob. A retention later (30 s here) all of that
must still hold, and Bob's message to Eve must bring her a new request.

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

RETENTION = 30

with TemporaryDirectory() as folder:
    clock = Clock(folder)
    with (
        patch.dict(os.environ, clock.env),
        cluster(f'--nodes 5 --stores 3 --set store.retention="{RETENTION}s"') as net,
    ):
        first, second = net.relays
        ada, eve, bob = (
            Person(first, "ada", pace=BRISK, rate=UNLIMITED),
            Person(first, "eve", pace=BRISK, rate=UNLIMITED),
            Person(second, "bob", pace=BRISK, rate=UNLIMITED),
        )
        room = ada.do("create", name="garden", kind="public")["room"]
        link = ada.do("link", room=room)["link"]
        bob.do("join", link=link)
        eve.do("join", link=link)
        talk = bob.do("direct", who=eve.id)["room"]
        eve.do("accept", invitation=eve.invitation(talk))

        clock.set(0 if CONTROL else 40 * DAY)
        time.sleep(6)
        message = ada.do("send", room=room, text="my password is hunter2")["id"]
        clock.set(0)
        time.sleep(3)
        ada.do("edit", room=room, message=message, text="never mind")
        eve.do("leave", room=room)
        eve.do("leave", room=talk)

        def undone() -> list[str]:
            page, members = bob.do("messages", room=room)["messages"], bob.do("members", room=room)["members"]
            found = {
                "edit": any("hunter2" in it["text"] for it in page),
                "leave": any(it["account"] == eve.id for it in members),
            }
            return [name for name, is_undone in found.items() if is_undone]

        need(within(10, lambda: not undone()), "set-up: the changes never showed")
        for turn in range(12):
            time.sleep(5)
            bob.do("send", room=room, text=f"hello {turn}")
        wrong = undone()
        bob.do("send", room=talk, text="are you there?")
        wrong += [] if within(10, lambda: eve.do("me")["invitations"]) else ["leave of the direct room"]
        print(f"a retention later, {len(wrong)} of 3 acknowledged changes are undone: {wrong}")
        sys.exit(bool(wrong))
