"""Bob talks with Ada in a direct room over IRC, leaves it, and later opens it again on the same connection.
IRC must show each message once, and no old one as a live line. But the talk comes again, his own lines too.

--control opens the room again without having left it."""

import collections
import sys
import time
from collections import Counter

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3") as net:
    ada, bob = (
        Person(net.relays[0], "ada", pace=BRISK, rate=UNLIMITED),
        Person(net.relays[1], "bob", pace=BRISK, rate=UNLIMITED),
    )
    room = ada.do("direct", who=bob.id)["room"]
    bob.do("accept", invitation=bob.invitation(room))
    irc = IrcReader(bob, "batch message-tags server-time draft/chathistory standard-replies")

    def shown() -> Counter[str]:
        return collections.Counter(it.text for it in irc.lines if it.verb == "PRIVMSG" and "batch" not in it.tags)

    time.sleep(1)
    for n in range(20):
        (bob if n % 4 == 3 else ada).do("send", room=room, text=f"line {n}")
    need(within(10, lambda: sum(shown().values()) == 20), f"set-up: IRC showed {shown()}")

    if not CONTROL:
        irc.ask(f"PRIVMSG RoomServ :leave {room}")
        need(not bob.do("me")["rooms"], "set-up: he has not left")
    time.sleep(2)
    irc.ask(f"PRIVMSG RoomServ :direct {ada.id}")
    ada.do("send", room=room, text="hello again")
    need(within(10, lambda: "hello again" in shown()), "set-up: the room is not live again")
    time.sleep(2)
    twice = sum(count > 1 for count in shown().values())
    print(f"{twice} of 20 messages came twice as live lines")
    sys.exit(twice > 0)
