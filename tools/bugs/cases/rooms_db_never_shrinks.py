"""The room that expired messages took in `rooms.db` must go back to the file system, and their text must go with it.

A room gets 40 MB, which expire after 30 s. The node then has a minute. --control: it gets no message.
"""

import os
import time
from pathlib import Path

from chat_rooms import CONTROL, Person
from harness import cluster, each, need, within
from leads_net import finish

with cluster('--nodes 4 --stores 3 --set ledger.allowances=false --set store.retention="30s"') as net:
    node = net.relays[0]
    ada = Person(node, "ada")
    room = ada.do("create", name="Garden")["room"]
    say = lambda _: ada.do("send", room=room, text="marmalade " + os.urandom(20_000).hex())
    each(say, range(0 if CONTROL else 1000), threads=4)
    is_empty = lambda: time.sleep(2) or not ada.do("messages", room=room)["messages"]
    need(within(120, is_empty), "set-up: the messages did not expire")

    def left():
        contents = b"".join(it.read_bytes() for it in Path(node.data).glob("rooms.db*"))
        return round(len(contents) / 1e6), contents.count(b"armalade")

    within(60, lambda: time.sleep(1) or left() == (0, 0))
    megabytes, texts = left()
    finish(megabytes < 5 and not texts, f"with no message left, rooms.db takes {megabytes} MB and has {texts} texts")
