"""One `ledgerpost room sign-up` makes one user, and spends one use of its link.

The node runs 0.4.0. The first answer is lost, and the command tries again unasked. --control: the node runs this release.
"""

import socket
import subprocess
from contextlib import suppress

from clients_net import Proxy
from founded import network
from harness import binary, need, within
from leads_net import CONTROL, Person, finish, old_relay, start

with network() as net:
    *_, here = start(net, 3, 1)
    home = here if CONTROL else old_relay(net)
    code, line = Person(home, "admin", home.token).do("sign_up_link", uses=2)["code"], Proxy(home.api)
    users = lambda: [it for it in home.call("GET", "/v1/users")[1]["users"] if it["name"].startswith("Grace")]
    line.down.clear()
    command = subprocess.Popen([binary(), "room", "sign-up", "--api", line.url, "--", code, "Grace"])
    need(within(30, users), "set-up: the first try made no user")
    for link in list(line.links):
        with suppress(OSError):
            link.shutdown(socket.SHUT_RDWR)
    line.down.set()
    command.wait()
    finish(len(users()) == 1, f"one sign-up has made {len(users())} users")
