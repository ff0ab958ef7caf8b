"""A user who was only missing from `users.json` is served again once they are back.

`users.json` is mislaid, and the operator adds another user of Grace's name. He finds the file, revokes the stand-in, and puts the
file back. Grace's token, which nobody revoked, is refused for good. With --control the stand-in has another name.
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
    within(8, lambda: grace.ask("me")[0] == 200)
    status, me = grace.ask("me")
    verdict(not me.get("rooms"), f"the restored user gets {status}, with {len(me.get('rooms', []))} rooms")
