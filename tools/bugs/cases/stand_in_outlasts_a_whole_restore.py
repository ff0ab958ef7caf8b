"""A user who was only missing from `users.json` gets their account when they are added again under that name.

As revoked_stand_in_costs_a_later_account, but the operator restores `accounts.db` with `users.json`, as he backed them up. Grace has
her rooms. Later the file is lost and he adds her again. She is a stranger. With --control he restores only `users.json`.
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
    shutil.copy(relay.home / "accounts.db", net.folder)
    confirm(relay.start())
    User(relay, "grace").caught_up()
    need(relay.cli("user", "revoke", "grace").returncode == 0, "the stand-in was not revoked")
    relay.stop()
    shutil.copy(net.folder / "users.json", relay.home)
    if "--control" not in sys.argv:
        shutil.copy(net.folder / "accounts.db", relay.home)
    confirm(relay.start())
    need(within(60, lambda: grace.ask("me")[1].get("rooms")), "Grace did not come back")
    relay.stop()
    (relay.home / "users.json").unlink()
    confirm(relay.start())
    rooms = User(relay, "grace").caught_up()["rooms"]
    verdict(not rooms, f"Grace, who was added again, has {len(rooms)} rooms")
