"""The room that expired messages took in `rooms.db` must go back to the file system, and their text must go with it.

A room gets 40 MB, which expire after 30 s. The node then has a minute. --control: it gets no message.
"""

import os

from ..drivers.api import Json
from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, each, finish, need, slept, within

with cluster('--nodes 4 --stores 3 --set ledger.allowances=false --set store.retention="30s"') as net:
    node = net.relays[0]
    ada = Person(node, "ada", rate=UNLIMITED)
    room = ada.do("create", name="Garden")["room"]

    def say(_: object) -> Json:
        return ada.do("send", room=room, text="marmalade " + os.urandom(20_000).hex())

    each(say, range(0 if CONTROL else 1000), threads=4)

    def is_empty() -> bool:
        return slept(2) and not ada.do("messages", room=room)["messages"]

    need(within(120, is_empty), "set-up: the messages did not expire")

    def left() -> tuple[int, int]:
        contents = b"".join(it.read_bytes() for it in node.data.glob("rooms.db*"))
        return round(len(contents) / 1e6), contents.count(b"armalade")

    within(60, lambda: slept(1) and left() == (0, 0))
    megabytes, texts = left()
    finish(megabytes < 5 and not texts, f"with no message left, rooms.db takes {megabytes} MB and has {texts} texts")
