"""Old messages do not come as live lines when the node "shows a hidden one again" (irc.md, Rooms).

A moderator purges Cy's 20 messages. Bob logs in to IRC. The owner removes the moderator with `undo`. All 20 come to Bob as live lines, with
times before the room's last, and no notice. No fault. With --control Bob has had one live line in the room first, and gets the notice.
"""

import sys
import time

from clients_net import Irc, chat, shared_room
from harness import cluster, need, within
from talk import add_user

with cluster("--nodes 5 --stores 3 --set ledger.allowances=false") as net:
    a, b = net.relays
    ada, mal, cy, bob = add_user(a, "ada"), add_user(a, "mal"), add_user(a, "cy"), add_user(b, "bob")
    room, account = shared_room(ada, mal, cy, bob), lambda user: chat(user, "me")["account"]
    chat(ada, "set_role", room=room, who=account(mal), role="moderator")
    for n in range(20):
        chat(cy, "send", room=room, text=f"old {n}")
    chat(ada, "send", room=room, text="later")
    time.sleep(1)
    chat(bob, "mark_read", room=room)
    chat(mal, "purge", room=room, who=account(cy))
    time.sleep(3)
    irc = Irc(b.irc, bob.token)
    need(within(10, lambda: any(it.verb == "JOIN" for it in irc.lines)), "set-up: Bob is not in the room")
    if "--control" in sys.argv:
        chat(ada, "send", room=room, text="live")
    time.sleep(1)
    chat(ada, "remove", room=room, who=account(mal), undo=True)
    need(within(10, lambda: len(chat(bob, "messages", room=room)["messages"]) > 20), "set-up: they are not shown again")
    time.sleep(2)
    old = sum(it.verb == "PRIVMSG" and it.text.startswith("old") for it in irc.lines)
    print(f"{old} of 20 messages that were sent and read before the login came as live lines")
    sys.exit(old > 0)
