"""A message from a fast clock outlives its edit, if its author has left the room.

All clocks are 40 days ahead for a few seconds, in which Ada sends a message. They are put right. She edits it, and leaves.
Two retentions later (15 s each here) a newcomer must not be shown the first text. --control: she stays.
"""

import os
import time
from tempfile import TemporaryDirectory
from unittest.mock import patch

from ..drivers.clocks import DAY, Clock
from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, finish

RETENTION = 15

with TemporaryDirectory() as folder:
    clock = Clock(folder)
    with (
        patch.dict(os.environ, clock.env),
        cluster(f'--nodes 5 --stores 3 --set store.retention="{RETENTION}s"') as net,
    ):
        first, second = net.relays
        ada, bob, cy = (
            Person(first, "ada", pace=BRISK, rate=UNLIMITED),
            Person(first, "bob", pace=BRISK, rate=UNLIMITED),
            Person(second, "cy", pace=BRISK, rate=UNLIMITED),
        )
        room = bob.do("create", name="garden", kind="public")["room"]
        link = bob.do("link", room=room)["link"]
        ada.do("join", link=link)
        clock.set(40 * DAY)
        time.sleep(6)
        message = ada.do("send", room=room, text="my password is hunter2")["id"]
        clock.set(0)
        time.sleep(3)
        ada.do("edit", room=room, message=message, text="never mind")
        if not CONTROL:
            ada.do("leave", room=room)
        time.sleep(2 * RETENTION)
        cy.do("join", link=link)
        texts = [it["text"] for it in cy.do("messages", room=room)["messages"]]
        finish("my password is hunter2" not in texts, f"a newcomer is shown {texts}")
