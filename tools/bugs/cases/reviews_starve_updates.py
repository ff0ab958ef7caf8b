"""The owner of a few rooms, within her rate, keeps their members on other nodes from getting `me` and `updates` for any room.

Eve owns 12 public rooms with 8,000 messages each, which another user has filled. Bob is in them, on another node. She sets `open`
on and off in each, under 90 calls a second in all. A call that waits for one room's review then finds another's under way, and waits again.

With --control she changes their names instead.
"""

import sys
import threading
import time

from ..drivers.api import Json
from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each, need

ROOMS, MESSAGES = 12, 8000

with cluster("--nodes 4 --stores 3") as net:
    eve, talker = Bot(net.relays[0], "eve"), Bot(net.relays[0], "talker", rate=100_000)
    bob = Bot(net.stores[0], "bob")
    rooms = [eve.do("create", name="Garden", kind="public")["room"] for _ in range(ROOMS)]
    for link in [eve.do("link", room=room)["link"] for room in rooms]:
        bob.do("join", link=link)
        talker.do("join", link=link)
    each(lambda n: talker.do("send", room=rooms[n % ROOMS], text="hi"), range(ROOMS * MESSAGES))
    each(bob.texts, rooms)
    cursor, end = bob.do("me")["cursor"], time.monotonic() + 30
    changes: list[int] = []

    def toggle(room: str) -> None:
        count = 0
        while (began := time.monotonic()) < end:
            count += 1
            change = {"name": f"Garden {count}"} if CONTROL else {"open": count % 2 == 1}
            changes.append(eve.ask("describe", room=room, **change)[0])
            time.sleep(max(0, began + ROOMS / 90 - time.monotonic()))

    def probe(call: tuple[str, Json]) -> list[tuple[int, float]]:
        tries = []
        while (began := time.monotonic()) < end:
            tries.append((bob.ask(call[0], **call[1])[0], time.monotonic() - began))
            time.sleep(0.5)
        return tries

    for room in rooms:
        threading.Thread(target=toggle, args=(room,), daemon=True).start()
        time.sleep(1 / 90)
    tries = [it for some in each(probe, [("me", {}), ("updates", {"after": cursor})]) for it in some]
    print(f"Eve made {changes.count(200)} changes, and {changes.count(429)} were past her rate")
    need(changes.count(200) >= 50, "set-up: she made too few changes")
refused, worst = sum(status != 200 for status, _ in tries), max(took for _, took in tries)
print(f"refused={refused} of {len(tries)}, slowest={worst:.1f}s")
sys.exit(refused > 0 or worst > 4)
