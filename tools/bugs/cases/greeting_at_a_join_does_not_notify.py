"""A message that answers a join is unread for the one who has joined, and notifies him.

Cy is in the room, so her node knows it. Bob joins through that node, and Ada's bot greets him as soon as he is among the members.
The greeting does not notify.

--slow: Ada's clock is 3 s behind, and the greeting also counts as read.
--control: the bot waits until Bob's join has been answered.
"""

import sys
import threading
import time

from ..drivers.clocks import Clock
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within
from ..drivers.webhooks import collect_texts

hook, hooks = collect_texts()

with Network() as net:
    clock = Clock(net.folder)
    clock.set(-3 if "--slow" in sys.argv else 0)
    net.start(3)

    def allow(text: str) -> str:
        return text + '\n[api.notifications]\nallowed_networks = ["127.0.0.1/32"]\n'

    slow, far = net.launch("slow", env=clock.env), net.launch("far", rtt="600ms", edit=allow)
    ready(slow, far)
    ada, bob, cy = Person(slow, "ada", rate=10_000), Person(far, "bob"), Person(far, "cy")
    bob.do("add_webhook", url=hook)
    room = ada.room("Garden", cy, kind="public")
    cy.messages(room)
    link = ada.do("link", room=room)["link"]
    time.sleep(5)
    joining = threading.Thread(target=lambda: bob.do("join", link=link))
    joining.start()
    need(within(20, lambda: bob.id in ada.roles(room)), "set-up: Bob has not joined")
    if CONTROL:
        joining.join()
    ada.do("send", room=room, text="@bob welcome")
    joining.join()
    need(within(20, lambda: bob.messages(room)), "set-up: the message did not come")
    within(30, lambda: hooks)
    unread = bob.do("me")["rooms"][0]["unread"]
    finish(unread == len(hooks) == 1, f"of 1 greeting, {unread} is unread and {len(hooks)} has notified")
