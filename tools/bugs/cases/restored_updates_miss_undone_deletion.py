"""A snapshot is taken of Bob's running node.
A moderator deletes a message, and Bob's client hears that by `updates`. The node dies, the moderator is
removed with `undo`, and the node comes back on its old data folder. The message shows again, so `updates` must give it again.

--control starts the node on its own data folder."""

import os
import shutil
import signal
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3") as net:
    first, second = net.relays
    ada, mod, bob = (
        Person(first, "ada", pace=BRISK, rate=UNLIMITED),
        Person(first, "mod", pace=BRISK, rate=UNLIMITED),
        Person(second, "bob", pace=BRISK, rate=UNLIMITED),
    )
    room = ada.do("create", name="garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    mod.do("join", link=link)
    bob.do("join", link=link)
    ada.do("set_role", room=room, who=mod.id, role="moderator")
    cursor = bob.do("me")["cursor"]
    shown: set[str] = set()

    def follow() -> set[str]:
        global cursor
        news = bob.do("updates", after=cursor)
        cursor = news["cursor"]
        shown.update(it["id"] for it in news["messages"])
        shown.difference_update(it["id"] for it in news["deleted"])
        return shown

    message = ada.do("send", room=room, text="hello")["id"]
    need(within(20, follow), "set-up: the message did not come")
    os.kill(second.pid, signal.SIGSTOP)
    time.sleep(0.2)
    shutil.copytree(second.data, net.folder / "old")
    os.kill(second.pid, signal.SIGCONT)
    mod.do("delete", room=room, message=message)
    need(within(20, lambda: not follow()), "set-up: the deletion did not come")
    second.kill()
    ada.do("remove", room=room, who=mod.id, undo=True)
    if not CONTROL:
        shutil.rmtree(second.data)
        shutil.copytree(net.folder / "old", second.data)
    second.start()
    need(bob.texts(room, limit=500) == ["hello"], "set-up: the message is not shown again")
    within(15, follow)
    print(f"the page has the message again, and updates has given {len(shown)} of 1")
    sys.exit(not shown)
