"""A room's history over IRC is whole.

A room has 30 messages. Bob logs in, and his first line is a reaction to message 4 (with --edit, an edit of it). He scrolls back as clients
do, with `CHATHISTORY BEFORE` and the `msgid` of his oldest line. He gets 0 to 3, in a short answer, which means that there is no more.
No fault. With --control his first line is a plain message.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader, Line
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3 --set ledger.allowances=false") as net:
    a, b = net.relays
    ada, bob = User(a, "ada", pace=PATIENT), User(b, "bob", pace=PATIENT)
    room = shared_room(ada, bob)
    ids = [ada.do("send", room=room, text=str(n))["id"] for n in range(30)]
    time.sleep(1)
    irc = IrcReader(bob)
    need(within(10, lambda: any(it.verb == "JOIN" for it in irc.lines)), "set-up: Bob is not in the room")
    if CONTROL:
        ada.do("send", room=room, text="new")
    elif "--edit" in sys.argv:
        ada.do("edit", room=room, message=ids[4], text="four")
    else:
        ada.do("react", room=room, message=ids[4], emoji="heart")

    def posts(lines: list[Line]) -> list[Line]:
        return [it for it in lines if it.verb == "PRIVMSG"]

    need(within(10, lambda: posts(irc.lines)), "set-up: no line came")
    oldest = posts(irc.lines)[0]
    got = posts(irc.ask(f"CHATHISTORY BEFORE {oldest.params[0]} msgid={oldest.tags['msgid']} 100"))
    print(f"scrolling back gave {len(got)} of 30 messages")
    sys.exit(len(got) != 30)
