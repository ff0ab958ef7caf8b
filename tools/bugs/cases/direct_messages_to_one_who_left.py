"""Private messages to one who has left the direct room must not vanish in silence (irc.md, Rooms: the first sends a request).

Bob accepts Ada's request, and later leaves. Ada writes to his nick again from IRC. It is enough if Bob gets a request or the
message, or if Ada is refused or gets any notice. With `--control` Bob does not leave.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.irc import Irc
from ..drivers.people import ONCE, User
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada, bob = User(net.nodes[0], "ada", pace=ONCE), User(net.nodes[1], "bob", pace=ONCE)
    account = bob.do("me")["account"]
    room = ada.do("direct", who=account)["room"]
    need(within(10, lambda: bob.do("me")["invitations"]), "set-up: no request came")
    bob.do("accept", invitation=bob.do("me")["invitations"][0]["id"])
    time.sleep(2)
    irc = Irc(ada)
    time.sleep(2)
    irc.ask("LIST")
    if not CONTROL:
        bob.do("leave", room=room)
    time.sleep(6)
    lines = irc.ask(f"PRIVMSG bob|{account[:8]} :are you there?")
    time.sleep(10)
    lines += irc.ask("LIST")
    me = bob.do("me")
print(*lines, sep="\n")
told = [it for it in lines if " PRIVMSG " not in it and it.split()[1] not in ("321", "322", "323")]
got = len(me["invitations"]) + sum(it["unread"] for it in me["rooms"])
print(f"bob has {got} requests or messages, and ada got {len(told)} notices or refusals")
sys.exit(not got and not told)
