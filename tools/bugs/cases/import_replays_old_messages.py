"""`follow` gives updates "from this call on", repeats only after `rebuilt`, and old messages are no live lines in IRC.

Bob reads 20 messages of a room and 20 direct ones, marks all as read, and moves his account to a node that already serves rooms to
somebody. He calls `follow` once `import` has returned: all 40 come as news, with no `rebuilt`, so a bot obeys old commands again. His IRC
client there gets the direct ones as live lines. No fault. With --control he waits 5 s after the import before he follows and logs in.
"""

import sys
import time
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.programs import python_client
from ..drivers.steps import CONTROL, background, collect, need, within

with cluster("--nodes 5 --stores 3 --rtt-ms 40 --set ledger.allowances=false") as net:
    a, b = net.relays
    ada, old, new = User(a, "ada", pace=PATIENT), User(a, "bob", pace=PATIENT), User(b, "bob", pace=PATIENT)
    User(b, "cy", pace=PATIENT).do("me")
    room, talk = shared_room(ada, old), ada.do("direct", who=old.do("me")["account"])["room"]
    old.do("direct", who=ada.do("me")["account"])
    for place in (room, talk):
        last = [ada.do("send", room=place, text=f"old {n}") for n in range(20)][-1]
        old.do("mark_read", room=place, message=last["id"])
    time.sleep(20)
    rooms, irc = python_client().Rooms(b.api, new.token), None if CONTROL else IrcReader(new)
    updates: list[Any] = []
    need(within(10, lambda: not rooms.me().catching_up), "set-up: the new user is not ready")
    rooms.import_account(old.do("export")["account"])
    time.sleep(5 if CONTROL else 0)
    background(collect, updates, rooms.follow())
    irc = irc or IrcReader(new)
    time.sleep(5)
    unread = sum(it.unread for it in rooms.me().rooms)
    rooms.close()
    news, lines = sum(len(it.messages) for it in updates), sum(it.verb == "PRIVMSG" for it in irc.lines)
    rebuilt = any(it.rebuilt for it in updates)
    print(f"{unread} are unread; follow gave {news} old messages (rebuilt: {rebuilt}), and IRC {lines} as live lines")
    sys.exit(bool(news and not rebuilt or lines))
