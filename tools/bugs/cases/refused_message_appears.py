"""A write that fails with an error other than 429 or 503 has not taken effect.

Bob moderates some announcements rooms. While his node is cut off, Ada makes him a plain member. As the partition ends he sends to each room, and
gets 403. Later Ada makes him a moderator again, and all are shown the refused messages. With --control his node is not cut off.
"""

import time

from ..drivers.api import Json
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, each, finish, need

with Network() as net:
    store, _, _, home = net.start(3, 1)
    ada, bob = Person(store, "ada"), Person(home, "bob")
    rooms = [ada.room(f"News {n}", bob, kind="announcements") for n in range(10)]

    def appoint(role: str) -> list[Json]:
        return [ada.do("set_role", room=room, who=bob.id, role=role) for room in rooms]

    appoint("moderator")
    time.sleep(5)
    net.cut([] if CONTROL else [home])
    time.sleep(1)
    appoint("member")
    time.sleep(5)
    net.heal()

    def send(room: str) -> int:
        time.sleep(rooms.index(room) / 20)
        return bob.ask("send", room=room, text="refused", key="k")[0]

    refused = [room for room, code in zip(rooms, each(send, rooms)) if code == 403]
    need(refused, "set-up: no send got 403")
    time.sleep(5)
    appoint("moderator")
    time.sleep(5)
    shown = sum(bool(ada.messages(room)) for room in refused)
    finish(not shown, f"{shown} of {len(refused)} messages whose only try got 403 are shown")
