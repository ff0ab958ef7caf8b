"""Calls take a channel's name or its id (communities.md, Channels and threads).

While Bob's node is paused, the owner renames `news` to `archive`, and adds a new `news`. Ten seconds later his node
wakes, and he, a moderator, makes `news` a channel for announcements. That is acknowledged, and changes `archive`. With
--hook he adds a hook to `news`, which posts to `archive` from then on. Cause: crates/chat/src/engine/community.rs and
steps.rs find the name before any read of the log. With --control his node is not paused.
"""

import json
import os
import signal
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, each, finish, within

HOOK, ROOMS = "--hook" in sys.argv, 6

with cluster("--nodes 5 --stores 3 --rtt-ms 40") as net:
    ada, bob = Person(net.relays[0], "ada", rate=UNLIMITED), Person(net.relays[1], "bob", rate=UNLIMITED)

    def found(_: int) -> str:
        room: str = ada.do("create_community", name="garden", channels=["news"])["room"]
        bob.do("join", link=ada.do("link", room=room)["link"])
        ada.do("set_role", room=room, who=bob.id, role="moderator")
        assume(within(10, lambda: bob.counts(room)["role"] == "moderator"), "the promotion did not come")
        return room

    def reaches_news(room: str) -> bool:
        if HOOK:
            path = bob.do("add_hook", room=room, name=f"ci-{room[:8]}", channel="news")["path"]
            time.sleep(5)
            assume(bob.call("POST", path, json.dumps({"text": "built"}))[0] == 200, "the hook failed")
            return within(5, lambda: ada.texts(room, channel="news"))
        bob.do("set_channel", room=room, channel="news", announcements=True)
        time.sleep(3)
        return [it["name"] for it in ada.counts(room)["community"]["channels"] if it["announcements"]] == ["news"]

    rooms = each(found, range(ROOMS))
    if not CONTROL:
        os.kill(bob.node.pid, signal.SIGSTOP)
    for room in rooms:
        ada.do("set_channel", room=room, channel="news", name="archive")
        ada.do("add_channel", room=room, name="news")
    time.sleep(10)
    os.kill(bob.node.pid, signal.SIGCONT)
    wrong = each(reaches_news, rooms).count(False)
finish(not wrong, f"{wrong} of {ROOMS} acknowledged calls about news went to archive")
