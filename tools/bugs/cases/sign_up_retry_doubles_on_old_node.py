"""One `ledgerpost room sign-up` makes one user, and spends one use of its link.

The node runs 0.4.0. The first answer is lost, and the command tries again unasked. --control: the node runs this release.
"""

import socket
import subprocess
from contextlib import suppress

from ..drivers.api import Json
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.programs import BINARY
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    *_, here = net.start_mixed(1)
    home = here if CONTROL else net.old_relay()
    code, line = Person(home, "admin", home.token).do("sign_up_link", uses=2)["code"], Proxy(home.api)

    def users() -> list[Json]:
        return [it for it in home.call("GET", "/v1/users")[1]["users"] if it["name"].startswith("Grace")]

    line.down.clear()
    command = subprocess.Popen([BINARY, "room", "sign-up", "--api", line.url, "--", code, "Grace"])
    need(within(30, users), "set-up: the first try made no user")
    for link in list(line.links):
        with suppress(OSError):
            link.shutdown(socket.SHUT_RDWR)
    line.down.set()
    command.wait()
    finish(len(users()) == 1, f"one sign-up has made {len(users())} users")
