"""Bob joins a room that his node knows, but whose last 10 messages it has not read. They have his name, and were acknowledged before.
His mark must start at the join, and they must not notify. All clocks are right.

He was removed from the private room, so his node could not read it, and he comes back by a new link.

--other: the one who was removed is Cy, of the same node. Bob is new to the room.
--restart: nobody is removed. Cy is in the room, and Bob joins as the node comes back and takes in a backlog.
--control: nobody is removed, and the node stays up.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each, need, within
from ..drivers.webhooks import collect_texts

RESTART = "--restart" in sys.argv


hook, hooks = collect_texts()

with cluster('--nodes 5 --stores 3 --set api.notifications.allowed_networks=["127.0.0.1/32"]') as net:
    here, there = net.relays
    ada, bob, cy = Bot(here, "ada", rate=100_000), Bot(there, "bob"), Bot(there, "cy")
    bob.do("add_webhook", url=hook)
    room = ada.do("create", name="Garden", kind="private")["room"]
    first = cy if CONTROL or RESTART or "--other" in sys.argv else bob
    first.do("join", link=ada.do("link", room=room)["link"])
    first.texts(room)
    if RESTART:
        if not CONTROL:
            there.kill()
        each(lambda _: ada.do("send", room=room, text="x" * 200), range(5000))
    elif not CONTROL:
        ada.do("remove", room=room, who=first.account)
    for _ in range(10):
        ada.do("send", room=room, text="@bob old")
    link = ada.do("link", room=room)["link"]
    time.sleep(10)
    if RESTART and not CONTROL:
        there.start()
    bob.do("join", link=link)
    ada.do("send", room=room, text="@bob new")
    need(within(30, lambda: "@bob new" in hooks), "set-up: nothing notifies")
    bob.texts(room)
    time.sleep(2)
    unread, notified = bob.do("me")["rooms"][0]["mentions"] - 1, hooks.count("@bob old")
print(f"of 10 mentions from before the join, {unread} are unread and {notified} have notified")
sys.exit(bool(unread or notified))
