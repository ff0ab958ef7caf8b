"""An `accounts.db` that is deleted under a running node must be written again, or named by health or `doctor`.

The node has every key in memory, but says nothing, and stops cleanly without saving them. At the next start each user
gets an empty account, again with no warning. With --control the file is not deleted.
"""

import time

from ..drivers.backups import confirm
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    grace = User(relay, "grace")
    grace.do("create", name="Hers")
    account = grace.caught_up()["account"]
    time.sleep(10)
    if not CONTROL:
        (relay.home / "accounts.db").unlink()
    time.sleep(12)
    is_named = "accounts.db" in f"{relay.health()} {relay.cli('doctor').stdout}"
    relay.stop()
    confirm(relay.start())
    is_lost = grace.caught_up()["account"] != account
    finish(not is_lost or is_named, f"her key is lost: {is_lost}; the operator was told: {is_named}")
