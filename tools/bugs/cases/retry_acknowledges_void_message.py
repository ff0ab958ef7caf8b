"""A send is acknowledged only after a whole read of the room's changes, so none is that an earlier ban voids.

Ada bans Bob from a public room while his node is cut off. Two of the five stores die, and the partition ends. Bob's send gets 503, since the log
cannot be read whole. Its retry with the same key, a second later, gets 200 with no such read. Nobody else is ever shown the message. With --control no store dies.
"""

import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, each, finish, need, slept, within

with Network() as net:
    *stores, home = net.start(5, 1)
    time.sleep(15)
    ada, bob = Person(stores[0], "ada"), Person(home, "bob")
    room = ada.room("Garden", bob, kind="public")
    bob.do("send", room=room, text="hello")
    time.sleep(5)
    net.cut([home])
    time.sleep(1)
    ada.do("remove", room=room, who=bob.id, ban=True)
    dead = [] if CONTROL else stores[3:]
    for store in dead:
        store.kill()
    time.sleep(15)
    net.heal()
    need(within(30, lambda: home.publish("probe", ".")[0] == 201), "set-up: the partition did not end")
    codes = each(lambda wait: slept(wait) and bob.ask("send", room=room, text="void", key="k")[0], (0, 1, 2))
    for store in dead:
        store.start()
    ready(*stores)
    time.sleep(5)
    texts = [it["text"] for it in ada.messages(room)]
    finish(200 not in codes or "void" in texts, f"a banned member's tries got {codes}, and the room shows {texts}")
