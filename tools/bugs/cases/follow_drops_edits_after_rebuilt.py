"""Python's `rooms.follow` gives each update through any outage (clients.md), so it must give an edit that came meanwhile.

After `rebuilt`, the node gives an edited message once, among `messages` and with its new text, and leaves it out of `edited`
(`tell` in chat/src/updates.rs). `follow` in python/src/ledgerpost/_updates.py has seen that id, and drops it as
a repeat. So the program keeps the old text for good. Here the node restarts without its rooms.db, which rooms.md says to
remove if it is damaged. With --control it only restarts.
"""

import logging
import sys
from collections.abc import Iterable
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.programs import python_client
from ..drivers.steps import CONTROL, background, need, within

logging.getLogger("ledgerpost").setLevel(logging.ERROR)
Rooms = python_client().Rooms

with cluster("--nodes 5 --stores 3") as net:
    near, far = net.relays
    bot, ada = User(near, "bot", pace=PATIENT), User(far, "ada", pace=PATIENT)
    room = shared_room(ada, bot)
    rebuilt: list[bool] = []
    texts: dict[str, str] = {}

    def keep(updates: Iterable[Any]) -> None:
        for update in updates:
            texts.update((it.id, it.text) for it in update.messages + update.edited)
            rebuilt.extend([True] * update.rebuilt)

    background(keep, Rooms(near.api, bot.token).follow())
    order = ada.do("send", room=room, text="meet at 5")["id"]
    need(within(10, lambda: order in texts), "set-up: the message did not come")

    near.kill()
    if not CONTROL:
        for path in near.data.glob("rooms.db*"):
            path.unlink()
    ada.do("edit", room=room, message=order, text="meet at 7")
    last = ada.do("send", room=room, text="see above")["id"]
    near.start()
    need(within(60, lambda: last in texts), "set-up: follow did not go on")
    within(10, lambda: texts[order] == "meet at 7")
    page = bot.do("messages", room=room)["messages"][0]["text"]
    print(f"the room says {page!r}, and follow has given {texts[order]!r} ({len(rebuilt)} updates said rebuilt)")
    sys.exit(texts[order] != page)
