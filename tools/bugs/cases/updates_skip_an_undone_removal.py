"""`updates` misses nothing, a deletion holds in it, and IRC misses no message of a room.

A moderator removes Bob from a public room. The owner sends a message, deletes an earlier one, and removes the moderator with `undo`. Bob's
removal is void: he is back with his old time of joining, and his pages have the message as unread. His `follow` and his IRC client never
get the message or the deletion, nor `rebuilt` or a notice. No fault. With --control the moderator removes somebody else.
"""

import sys
import time
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.programs import python_client
from ..drivers.steps import CONTROL, background, collect, need

with cluster("--nodes 5 --stores 3 --set ledger.allowances=false") as net:
    a, b = net.relays
    ada, mal, cy, bob = (
        User(a, "ada", pace=PATIENT),
        User(a, "mal", pace=PATIENT),
        User(a, "cy", pace=PATIENT),
        User(b, "bob", pace=PATIENT),
    )
    room = shared_room(ada, mal, cy, bob)
    ada.do("set_role", room=room, who=mal.account, role="moderator")
    rooms, irc = python_client().Rooms(b.api, bob.token), IrcReader(bob)
    updates: list[Any] = []
    background(collect, updates, rooms.follow())
    secret = ada.do("send", room=room, text="secret")["id"]
    time.sleep(1)
    mal.do("remove", room=room, who=(cy if CONTROL else bob).account)
    time.sleep(1)
    ada.do("send", room=room, text="during")
    ada.do("delete", room=room, message=secret)
    time.sleep(1)
    ada.do("remove", room=room, who=mal.account, undo=True)
    time.sleep(2)
    ada.do("send", room=room, text="after")
    time.sleep(6)
    rooms.close()
    page = [it["text"] for it in bob.do("messages", room=room)["messages"]]
    need(page == ["during", "after"], f"set-up: Bob's page is {page}")
    texts, deleted = [it.text for update in updates for it in update.messages], any(it.deleted for it in updates)
    lines = [it.text for it in irc.lines if it.verb in ("PRIVMSG", "NOTICE")]
    print(f"page {page}; follow gave {texts}, the deletion: {deleted}; IRC gave {lines}")
    sys.exit(not ("during" in texts and deleted and any(it == "during" or "CHATHISTORY" in it for it in lines)))
