"""The clock of Bob's node is 2 minutes slow. He joins a room that has 10 messages with his name, all acknowledged before.
His mark must start at the join, and history must not notify.

--sender has his clock right, and that of the senders' node 2 minutes fast.
--second has another user of his node in the room already.
--control leaves both right."""

import sys
import time

from ..drivers.clocks import Clock
from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL
from ..drivers.webhooks import collect_texts

SENDER = "--sender" in sys.argv


hook, hooks = collect_texts()

with cluster('--nodes 5 --stores 3 --set api.notifications.allowed_networks=["127.0.0.1/32"]') as net:
    first, second = net.relays
    clock = Clock(net.folder)
    clock.set(0 if CONTROL else 120 if SENDER else -120)
    (first if SENDER else second).restart(clock.env)
    ada, bob = Person(first, "ada", pace=BRISK, rate=UNLIMITED), Person(second, "bob", pace=BRISK, rate=UNLIMITED)
    bob.do("add_webhook", url=hook)
    room = ada.do("create", name="garden", kind="public")["room"]
    if "--second" in sys.argv:
        Person(second, "cy", pace=BRISK, rate=UNLIMITED).do("join", link=ada.do("link", room=room)["link"])
    for number in range(10):
        ada.do("send", room=room, text=f"@bob old {number}")
    time.sleep(10)
    bob.do("join", link=ada.do("link", room=room)["link"])
    bob.texts(room, limit=500)
    time.sleep(5)
    unread = bob.do("me")["rooms"][0]["unread"]
    print(f"of 10 messages from before the join, {unread} are unread and {len(hooks)} have notified")
    sys.exit(unread + len(hooks) > 0)
