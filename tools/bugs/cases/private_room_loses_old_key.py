"""All clocks are ahead for a few seconds, by more than a retention, and are put right. Then somebody is removed from a private
room, which moves it to a new key. A retention later the room must still admit people,
since its members' nodes ran all the time. The retention is 30 s here.

--one sets only the clock of the owner's node ahead, by 5 minutes.
--control leaves the clocks right."""

import os
import sys
import time
from tempfile import TemporaryDirectory
from unittest.mock import patch

from ..drivers.clocks import DAY, Clock
from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL

RETENTION, ONE = 30, "--one" in sys.argv

with TemporaryDirectory() as folder:
    clock = Clock(folder)
    with (
        patch.dict(os.environ, {} if ONE else clock.env),
        cluster(f'--nodes 6 --stores 3 --set store.retention="{RETENTION}s"') as net,
    ):
        first, second, third = net.relays
        if ONE:
            first.restart(clock.env)
        ada, eve, bob, dan = (
            Person(first, "ada", pace=BRISK, rate=UNLIMITED),
            Person(first, "eve", pace=BRISK, rate=UNLIMITED),
            Person(second, "bob", pace=BRISK, rate=UNLIMITED),
            Person(third, "dan", pace=BRISK, rate=UNLIMITED),
        )
        room = ada.do("create", name="garden", kind="private")["room"]
        for it in (bob, eve):
            ada.do("invite", room=room, who=it.id)
            it.do("accept", invitation=it.invitation(room))

        clock.set(0 if CONTROL else 300 if ONE else 40 * DAY)
        time.sleep(8)
        clock.set(0)
        time.sleep(3)
        ada.do("remove", room=room, who=eve.id)
        for turn in range(9):
            time.sleep(5)
            bob.do("send", room=room, text=f"hello {turn}")

        ada.do("invite", room=room, who=dan.id)
        joined = dan.insist("accept", invitation=dan.invitation(room))
        print("a newcomer's accept:", joined)
        print(f"an invited newcomer's accept got {joined[0]}")
        sys.exit(joined[0] != 200)
