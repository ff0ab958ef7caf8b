"""A user who is missing from a restored `users.db` has her own rooms, though that file has a revoked user of her name.

A first Ann is in a backup, and is revoked. A second Ann makes a room. The data folder is lost, and the operator restores the backup.
With --control the data folder is not lost."""

import shutil
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    first = User(relay, "ann")
    first.do("create", name="The first's")
    shutil.copy(relay.home / "users.db", net.folder)
    assume(relay.cli("user", "revoke", "ann").returncode == 0, "she was not revoked")
    second = User(relay, "ann")
    second.do("create", name="The second's")
    time.sleep(2)
    assume(within(60, lambda: relay.status().get("revocations_owed") is False), "the revocation was not published")
    relay.stop()
    shutil.copy(net.folder / "users.db", relay.home)
    if not CONTROL:
        shutil.rmtree(relay.data)
    relay.start()
    assume(within(60, lambda: first.ask("me")[0] == 401), "the revocation was not read")
    time.sleep(3)
    own = [it["name"] for it in second.caught_up()["rooms"]]
    finish(own == ["The second's"], f"after the restore, she has the rooms {own}")
