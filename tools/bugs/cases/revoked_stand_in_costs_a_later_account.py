"""A user who was only missing from `users.json` gets their account when they are added again under that name.

`users.json` is mislaid, and the operator adds a stand-in of Grace's name. He revokes that one, and puts the file back, so Grace has
her rooms. Later the file is lost and he adds her again. She is a stranger. With --control the stand-in has another name.
"""

import shutil
import sys

from operator_rooms import User, confirm, need, node, stores, verdict
from ops import network, within

with network() as net:
    stores(net)
    relay = node(net, "relay")
    need(net.all_ready(), "the relay is not ready")
    grace = User(relay, "grace")
    grace.do("create", name="Hers")
    relay.stop()
    shutil.move(relay.home / "users.json", net.folder)
    confirm(relay.start())
    name = "other" if "--control" in sys.argv else "grace"
    User(relay, name).caught_up()
    need(relay.cli("user", "revoke", name).returncode == 0, "the stand-in was not revoked")
    relay.stop()
    shutil.copy(net.folder / "users.json", relay.home)
    confirm(relay.start())
    need(within(60, lambda: grace.ask("me")[1].get("rooms")), "Grace did not come back")
    relay.stop()
    (relay.home / "users.json").unlink()
    confirm(relay.start())
    rooms = User(relay, "grace").caught_up()["rooms"]
    verdict(not rooms, f"Grace, who was added again, has {len(rooms)} rooms")
