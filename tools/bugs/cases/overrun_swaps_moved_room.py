"""A private room that moves while a node is 4 MiB behind shows one sender's messages out of order there, for good.

Eve, who has a high rate, sends 1,440 long messages. Between them Bob sends numbers, each after the last was acknowledged. Dan's node
is paused for those few seconds. Once it runs again, Ada removes Carl, so the room moves to a new topic, and Bob sends ten more.
Dan must see Bob's numbers in order.

With --control nobody is removed.
"""

import os
import signal
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each, need

with cluster("--nodes 5 --stores 3") as net:
    ada, bob, carl = (Bot(net.relays[0], name) for name in ("ada", "bob", "carl"))
    eve, dan = Bot(net.relays[0], "eve", rate=100_000), Bot(net.relays[1], "dan", rate=100_000)
    room = ada.do("create", name="Garden", kind="private")["room"]
    link = ada.do("link", room=room)["link"]
    for it in (bob, carl, eve, dan):
        it.do("join", link=link)
    cursor = dan.do("me")["cursor"]
    os.kill(net.relays[1].pid, signal.SIGSTOP)
    try:
        for number in range(90):
            each(lambda _: eve.do("send", room=room, text="x" * 30_000), range(16))
            bob.do("send", room=room, text=str(number))
    finally:
        os.kill(net.relays[1].pid, signal.SIGCONT)
    time.sleep(1)
    if not CONTROL:
        ada.do("remove", room=room, who=carl.account)
    for number in range(90, 100):
        bob.do("send", room=room, text=str(number))
    end = time.monotonic() + 90
    seen: list[int] = []
    while len(seen) < 100 and time.monotonic() < end:
        news = dan.do("updates", after=cursor, wait=True)
        cursor = news["cursor"]
        seen += [int(it["text"]) for it in news["messages"] if it["name"] == "bob"]
    need(len(seen) == 100, f"updates gave {len(seen)} of 100")
    last = dan.texts(room)[-1]
print(*seen)
swapped = sum(it < max(seen[: at + 1]) for at, it in enumerate(seen))
print(f"out_of_order={swapped}, and the room's page ends with {last[:3]}")
sys.exit(swapped > 0)
