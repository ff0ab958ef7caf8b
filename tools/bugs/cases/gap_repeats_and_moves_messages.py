"""A message never moves once it is shown, and `updates` gives each once and in order, unless it says `rebuilt`.

Bob's node is paused for longer than the retention, here 60 s, while Ada writes on. All clocks are right. Back again, it gives him what the network
holds. Seconds later it drops the oldest of those, reads them again, and gives them a second time, below the newest. With --control it is paused for 20 s.
"""

import itertools
import os
import signal
import time
from collections import defaultdict

from ..drivers.cluster import cluster
from ..drivers.people import Person
from ..drivers.steps import CONTROL, background, finish, need

with cluster("--nodes 5 --stores 3 --rtt-ms 200 --set store.retention=60s") as net:
    here, there = net.relays
    ada, bob = Person(here, "ada"), Person(there, "bob")
    room = ada.room("Garden", bob, kind="public")
    cursor = bob.do("me")["cursor"]
    time.sleep(3)
    os.kill(there.pid, signal.SIGSTOP)
    time.sleep(1)

    def talk() -> None:
        for number in itertools.count():
            ada.ask("send", room=room, text=str(number))
            time.sleep(0.25)

    ada.do("describe", room=room, name="Yard")
    background(talk)
    time.sleep(20 if CONTROL else 90)
    os.kill(there.pid, signal.SIGCONT)
    positions, repeats, end = defaultdict(set), [], time.monotonic() + 15
    while time.monotonic() < end:
        news = bob.do("updates", after=cursor, wait=True)
        cursor = news["cursor"]
        for it in news["messages"]:
            if it["id"] in positions and not news["rebuilt"]:
                repeats.append(it["text"])
            positions[it["id"]].add(it["position"])
    need(len(positions) > 50, "set-up: Bob's updates are not live")
    numbers = [int(it["text"]) for it in bob.messages(room)]
    misplaced = [it for at, it in enumerate(numbers) if it < max(numbers[: at + 1])]
    moved = sum(len(it) > 1 for it in positions.values())
    finish(
        not (repeats or moved or misplaced),
        f"{len(misplaced)} of the oldest messages stand below newer ones, {len(repeats)} came again without rebuilt, and {moved} moved",
    )
