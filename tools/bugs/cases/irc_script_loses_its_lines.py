"""Lines that the node has read from an IRC client must be sent, though that client has hung up.

A script whose user is in a room writes its login, a JOIN, three messages and QUIT in one go, and exits, as `cat lines > /dev/tcp/HOST/PORT` does.
It does so five times each for a channel, a room and a nick. With `--control` it reads until the node closes.
"""

import sys
import time

from ..drivers.api import dial
from ..drivers.cluster import cluster
from ..drivers.history import whole
from ..drivers.irc import Irc
from ..drivers.people import UNLIMITED, Person, User
from ..drivers.steps import CONTROL

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    user = User(net.nodes[0], "cron")
    cron, bob = Person(net.nodes[0], token=user.token), Person(net.nodes[0], "bob", rate=UNLIMITED)
    room, direct = cron.do("create", name="Alerts")["room"], cron.do("direct", who=bob.id)["room"]
    bob.accept(direct)
    irc = Irc(user)
    channel = next(it.split()[3] for it in irc.ask("LIST") if " 322 " in it)
    irc.close()
    for target in ("#alerts", channel, "bob"):
        for turn in range(5):
            lines = [
                f"PASS {user.token}",
                "NICK cron",
                "USER cron 0 * :cron",
                *[f"JOIN {target}"] * (target != "bob"),
                *(f"PRIVMSG {target} :alert {turn}.{n}" for n in range(3)),
                "QUIT",
            ]
            with dial(user.irc) as link:
                link.sendall("".join(it + "\r\n" for it in lines).encode())
                while CONTROL and link.recv(65536):
                    pass
            time.sleep(0.3)
    time.sleep(6)
    stored = {
        "channel": len(whole(net.nodes, "alerts")),
        "room": len(cron.all_texts(room)),
        "nick": len(bob.all_texts(direct)),
    }
lost = 45 - sum(stored.values())
print(f"{lost} of 45 lines were lost; of 15 each, these were stored: {stored}")
sys.exit(lost > 0)
