"""In IRC a deletion brings a REDACT, or a notice (irc.md, Rooms).

Each Bob asks Ada for direct messages. While their node is cut off for 5 s, she accepts and answers. After the heal some
of them are told "Messages deleted in your talk", though nobody deleted anything. Cause: her message can come before her
presence, and is hidden until then. `is_told` in crates/chat/src/messages.rs takes a direct room, whose join has time 0,
for one from before the node's start. With --control she accepts 3 s before the cut.
"""

import time

from ..drivers.irc import IrcReader
from ..drivers.network import Network
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, each, finish, within

PAIRS = 24

with Network() as net:
    *_, here, there = net.start(3, 2, rtt="40ms")
    ada = Person(here, "ada", rate=UNLIMITED)
    readers = [Person(there, f"bob{number}", rate=UNLIMITED) for number in range(PAIRS)]
    rooms = [bob.do("direct", who=ada.id)["room"] for bob in readers]
    clients = [IrcReader(bob) for bob in readers]
    if CONTROL:
        each(ada.accept, rooms)
    time.sleep(3)
    net.cut([there])
    if not CONTROL:
        each(ada.accept, rooms)
    each(lambda room: ada.do("send", room=room, text="hello"), rooms)
    time.sleep(5)
    net.heal()

    def told(words: str) -> int:
        return sum(any(words in line.text for line in it.lines) for it in clients)

    assume(within(40, lambda: told("hello") == PAIRS), "the answers did not come")
    wrong = told("Messages deleted")
finish(not wrong, f"{wrong} of {PAIRS} clients are told of a deletion, and there was none")
