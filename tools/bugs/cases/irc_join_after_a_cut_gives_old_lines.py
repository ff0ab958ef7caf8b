"""In IRC, old messages do not come as live lines when one joins a room.

Cy is in the room, and her node is cut off while 100 messages come. It is healed 10 s later, and a new user of it joins at once.
His client gets them all as live lines, though none is unread. This is tried three times. With --control nothing is cut off.
"""

import time

from ..drivers.irc import Irc
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, each, finish

with Network() as net:
    *_, here, there = net.start(3, 2, rtt="40ms")
    ada, cy = Person(here, "ada", rate=10_000), Person(there, "cy")
    room = ada.room("Garden", cy, kind="public")
    link = ada.do("link", room=room)["link"]
    counts: list[int] = []
    while len(counts) < 3 and not any(counts):
        bob = Person(there, f"bob{len(counts)}")
        irc = Irc(bob)
        if not CONTROL:
            net.cut([there])
        time.sleep(0.5)
        each(lambda _: ada.do("send", room=room, text="old"), range(100))
        time.sleep(10)
        net.heal()
        bob.do("join", link=link)
        time.sleep(5)
        counts.append(sum(" PRIVMSG " in it for it in irc.ask("LIST")))
    finish(not any(counts), f"{counts} messages from before the join came as live lines")
