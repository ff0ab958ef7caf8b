"""Each channel has its own read mark and counts (communities.md, Channels and threads).

The readers' node is cut off for 5 s. Meanwhile the owner adds a channel, mentions a reader there, and writes in
`general`. After the heal that reader's client marks `general` read as its message comes, as an open page does. The
mention in the new channel then counts as read, though nobody has opened that. Cause: the messages can come before the
channel's record, and `mark_channel` in crates/chat/src/unread/channels.rs moves the room's mark past a message of an
unknown channel. With --control the channel is added 3 s before the cut.
"""

import time

from ..drivers.network import Network
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, each, finish, within

ROOMS = 64

with Network() as net:
    *_, here, there = net.start(3, 2, rtt="40ms")
    ada = Person(here, "ada", rate=UNLIMITED)

    def found(number: int) -> tuple[Person, str]:
        bob = Person(there, f"bob{number}", rate=UNLIMITED)
        room: str = ada.do("create_community", name="garden")["room"]
        bob.do("join", link=ada.do("link", room=room)["link"])
        return bob, room

    def write(bob: Person, room: str) -> None:
        ada.do("send", room=room, text=f"@{bob.name} please look", channel="new")
        ada.do("send", room=room, text="good morning")

    def read_general(bob: Person, room: str, cursor: int) -> None:
        while True:
            updates = bob.do("updates", after=cursor, wait=True)
            cursor = updates["cursor"]
            for message in updates["messages"]:
                if message["text"] == "good morning":
                    bob.do("mark_read", room=room, channel="general", message=message["id"])
                    return

    def is_unread(bob: Person, room: str) -> bool:
        assume(within(30, lambda: len(bob.counts(room)["community"]["channels"]) == 2), "the channel did not come")
        assume(len(bob.texts(room, channel="new")) == 1, "the mention did not come")
        return bool(bob.counts(room)["community"]["channels"][1]["mentions"])

    def add_channels() -> None:
        each(lambda it: ada.do("add_channel", room=it[1], name="new"), readers)

    readers = each(found, range(ROOMS))
    if CONTROL:
        add_channels()
    time.sleep(3)
    following = [(bob, room, bob.do("me")["cursor"]) for bob, room in readers]
    net.cut([there])
    if not CONTROL:
        add_channels()
    each(lambda it: write(*it), readers)
    time.sleep(5)
    net.heal()
    each(lambda it: read_general(*it), following, ROOMS)
    lost = each(lambda it: is_unread(*it), readers).count(False)
finish(not lost, f"{lost} of {ROOMS} mentions in a channel that nobody has opened count as read")
