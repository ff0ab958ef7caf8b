"""A node that starts over a minute before its line does shows a private room that has moved out of order, for good.

Bob's node is off. Ada sends 2,000 messages and then ten numbers, removes Carl, which moves the room, and sends ten more numbers,
each after the last was acknowledged. Bob's node starts, and is cut off for 65 s. He must see the numbers in order.

With --control it is cut off for 20 s.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.programs import ledgerpost
from ..drivers.steps import CONTROL, each, need

with cluster("--nodes 5 --stores 3") as net:
    here, there = net.relays
    ada, carl, bob = Bot(here, "ada", rate=100_000), Bot(here, "carl"), Bot(there, "bob", rate=100_000)
    room = ada.do("create", name="Garden", kind="private")["room"]
    link = ada.do("link", room=room)["link"]
    for it in (carl, bob):
        it.do("join", link=link)
    bob.texts(room)
    cursor = bob.do("me")["cursor"]
    there.kill()
    each(lambda _: ada.do("send", room=room, text="x" * 200), range(2000))
    for number in range(20):
        if number == 10:
            ada.do("remove", room=room, who=carl.account)
        ada.do("send", room=room, text=str(number))
    blocked = there.config.with_name("blocked")
    blocked.write_text("".join(f"{it.address}\n" for it in net.nodes if it is not there))
    there.start()
    time.sleep(20 if CONTROL else 65)
    need(ledgerpost("user", "confirm", "--config", there.config).returncode == 0, "set-up: no confirmation")
    need(not bob.do("messages", room=room, partial=True)["messages"], "set-up: the node was not cut off")
    blocked.unlink()
    end = time.monotonic() + 90
    seen: list[int] = []
    while len(seen) < 20 and time.monotonic() < end:
        news = bob.do("updates", after=cursor, wait=True)
        cursor = news["cursor"]
        seen += [int(it["text"]) for it in news["messages"] if it["text"].isdigit()]
    need(len(seen) == 20, f"updates gave {len(seen)} of 20")
    last = bob.texts(room)[-1]
print(*seen)
swapped = sum(it < max(seen[: at + 1]) for at, it in enumerate(seen))
print(f"out_of_order={swapped}, and the room's page ends with {last[:3]}")
sys.exit(swapped > 0)
