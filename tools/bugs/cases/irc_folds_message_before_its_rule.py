"""In IRC only messages that break a rule are folded (irc.md, Rooms).

The readers' node is cut off for 5 s. Meanwhile, in several communities, a moderator approves Cat or ends her timeout. Once that
is acknowledged, Cat writes. After the heal some clients get a notice that messages break the rules, and never her line.
Cause: the message can come before the change, and was given its position at once, so `Seat::show` in
crates/irc/src/rooms/seat.rs took it as folded. With --control the changes are made 3 s before the cut.
"""

import time

from ..drivers.irc import IrcReader
from ..drivers.network import Network
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, each, finish, within

CHANGES = ["approve", "time_out"] * 8

with Network() as net:
    *_, here, there = net.start(3, 2, rtt="40ms")
    ada, cat = (Person(here, name, rate=UNLIMITED) for name in ("ada", "cat"))
    readers = [Person(there, f"bob{number}", rate=UNLIMITED) for number in range(len(CHANGES))]

    def found(bob: Person, change: str) -> tuple[str, str]:
        room: str = ada.do("create_community", name=change)["room"]
        link = ada.do("link", room=room)["link"]
        bob.do("join", link=link)
        if change == "approve":
            ada.do("set_rules", room=room, entry="approval")
        cat.do("join", link=link)
        if change == "time_out":
            ada.do("time_out", room=room, who=cat.id, duration="1h")
        return room, change

    def allow(room: str, change: str) -> None:
        if change == "approve":
            ada.do(change, room=room, who=[cat.id])
        else:
            ada.do(change, room=room, who=cat.id, duration="0s")

    def told(*phrases: str) -> int:
        return sum(any(words in line.text for line in it.lines for words in phrases) for it in clients)

    rooms = each(lambda it: found(*it), zip(readers, CHANGES, strict=True))
    clients = [IrcReader(bob) for bob in readers]
    if CONTROL:
        each(lambda it: allow(*it), rooms)
    time.sleep(3)
    net.cut([there])
    if not CONTROL:
        each(lambda it: allow(*it), rooms)
    each(lambda it: cat.do("send", room=it[0], text="hello"), rooms)
    time.sleep(5)
    net.heal()
    assume(within(40, lambda: told("hello", "are folded") == len(rooms)), "the messages did not come")
    missed = len(rooms) - told("hello")
finish(not missed, f"{missed} of {len(rooms)} clients were told that an allowed message is folded")
