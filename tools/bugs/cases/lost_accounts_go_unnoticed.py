"""An `accounts.db` that is deleted under a running node must be written again, or named by health or `doctor`.

The node has every key in memory, but says nothing, and stops cleanly without saving them. At the next start each user
gets an empty account, again with no warning. With --control the file is not deleted.
"""

import sys
import time

from operator_rooms import User, confirm, need, node, stores, verdict
from ops import network

with network() as net:
    stores(net)
    relay = node(net, "relay")
    need(net.all_ready(), "the relay is not ready")
    grace = User(relay, "grace")
    grace.do("create", name="Hers")
    account = grace.caught_up()["account"]
    time.sleep(10)
    if "--control" not in sys.argv:
        (relay.home / "accounts.db").unlink()
    time.sleep(12)
    is_named = "accounts.db" in f"{relay.health()} {relay.cli('doctor').stdout}"
    relay.stop()
    confirm(relay.start())
    is_lost = grace.caught_up()["account"] != account
    verdict(is_lost and not is_named, f"her key is lost: {is_lost}; the operator was told: {is_named}")
