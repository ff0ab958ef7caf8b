"""Old messages do not come as live lines when the node "shows a hidden one again" (irc.md, Rooms).

A moderator purges Cy's 20 messages. Bob logs in to IRC. The owner removes the moderator with `undo`. All 20 come to Bob as live lines, with
times before the room's last, and no notice. No fault. With --control Bob has had one live line in the room first, and gets the notice.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.steps import CONTROL, need, within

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
    for n in range(20):
        cy.do("send", room=room, text=f"old {n}")
    ada.do("send", room=room, text="later")
    time.sleep(1)
    bob.do("mark_read", room=room)
    mal.do("purge", room=room, who=cy.account)
    time.sleep(3)
    irc = IrcReader(bob)
    need(within(10, lambda: any(it.verb == "JOIN" for it in irc.lines)), "set-up: Bob is not in the room")
    if CONTROL:
        ada.do("send", room=room, text="live")
    time.sleep(1)
    ada.do("remove", room=room, who=mal.account, undo=True)
    need(within(10, lambda: len(bob.do("messages", room=room)["messages"]) > 20), "set-up: they are not shown again")
    time.sleep(2)
    old = sum(it.verb == "PRIVMSG" and it.text.startswith("old") for it in irc.lines)
    print(f"{old} of 20 messages that were sent and read before the login came as live lines")
    sys.exit(old > 0)
