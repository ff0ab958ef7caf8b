"""A user who is missing from `users.json` has their rooms once they are added again, unless they had been revoked.

A first Ann is in a backup, and is revoked. A second Ann makes a room. The data folder and `users.json` are lost, and the operator restores
that file. He adds the second Ann again. She gets an empty account, and `room recover` gives the first Ann's on its first line.
With --control the data folder is not lost.
"""

import shutil
import sys
import time

from operator_rooms import User, confirm, need, node, stores, verdict
from ops import network, say, within

with network() as net:
    stores(net)
    relay = node(net, "relay")
    need(net.all_ready(), "the relay is not ready")
    first = User(relay, "ann")
    first.do("create", name="The first's")
    shutil.copy(relay.home / "users.json", net.folder)
    need(relay.cli("user", "revoke", "ann").returncode == 0, "she was not revoked")
    User(relay, "ann").do("create", name="The second's")
    need(within(60, lambda: relay.status().get("revocations_owed") is False), "the revocation was not published")
    relay.stop()
    shutil.copy(net.folder / "users.json", relay.home)
    if "--control" not in sys.argv:
        shutil.rmtree(relay.data)
    relay.start()
    need(within(60, lambda: first.ask("me")[0] == 401), "the revocation was not read")
    time.sleep(3)
    confirm(relay)
    again = User(relay, "ann")

    def rooms():
        return [it["name"] for it in again.caught_up()["rooms"]]

    own = rooms()
    if not own:
        again.do("import", account=relay.cli("room", "recover", "ann").stdout.splitlines()[0])
        time.sleep(2)
        say("the first line of `room recover` gives", rooms())
    verdict(own != ["The second's"], f"added again, she has the rooms {own}")
