"""A `users.db` that vanishes under the node is written again, as the changelog says, or named by health or `doctor`.

The node has every user in memory, but writes them only at the next change. It says nothing, and a clean stop loses them all.
With --control a user is added before the stop.
"""

import time

from ..drivers.backups import confirm
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    grace = User(relay, "grace")
    grace.do("create", name="Hers")
    (relay.home / "users.db").unlink()
    time.sleep(12)
    if CONTROL:
        User(relay, "other")
    doctor = relay.cli("doctor").stdout
    say(relay.health(), [it for it in doctor.splitlines() if "users" in it])
    is_named = "users.db" in f"{relay.health()} {doctor}"
    relay.stop()
    confirm(relay.start())
    status = grace.ask("me")[0]
    finish(status != 401 or is_named, f"after a clean restart she gets {status}; the operator was told: {is_named}")
