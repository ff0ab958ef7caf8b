"""A new member's read mark starts where he joined, and what was sent before does not notify him.

Cy's node is down while 5,000 messages come, of which the last 10 have Bob's name. It comes back, Bob joins through it, and Cy says
something while it takes the backlog in. All clocks are right. With --control Cy says nothing.
"""

import sys
import threading
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each, need, within
from ..drivers.webhooks import collect_texts

hook, hooks = collect_texts()

with cluster('--nodes 5 --stores 3 --set api.notifications.allowed_networks=["127.0.0.1/32"]') as net:
    here, there = net.relays
    ada, bob, cy = Bot(here, "ada", rate=100_000), Bot(there, "bob"), Bot(there, "cy")
    bob.do("add_webhook", url=hook)
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    cy.do("join", link=link)
    cy.texts(room)
    there.kill()
    each(lambda _: ada.do("send", room=room, text="x" * 200), range(5000))
    for _ in range(10):
        ada.do("send", room=room, text="@bob old")
    time.sleep(10)
    there.start()
    joining = threading.Thread(target=lambda: bob.do("join", link=link))
    joining.start()
    need(within(30, lambda: bob.do("me")["rooms"]), "set-up: Bob has not joined")
    if not CONTROL:
        cy.do("send", room=room, text="hello")
    joining.join()
    ada.do("send", room=room, text="@bob new")
    need(within(30, lambda: "@bob new" in hooks), "set-up: nothing notifies")
    bob.texts(room)
    time.sleep(2)
    counts, notified = bob.do("me")["rooms"][0], hooks.count("@bob old")
print(f"{counts['unread']} are unread; of 10 mentions from before the join, {notified} have notified")
sys.exit(bool(counts["mentions"] > 1 or notified))
