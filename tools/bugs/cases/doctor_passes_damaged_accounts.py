"""`doctor` names a damaged `accounts.db` (rooms.md), and checks a node from its files whether it runs or not (commands.md).

A restore has left half of that file. On the stopped node `doctor` exits with 0 and does not name it, though the start will serve no room.
With --control the node runs.
"""

import sys

from operator_rooms import User, need, node, stores, verdict
from ops import network, within

with network() as net:
    stores(net)
    relay = node(net, "relay")
    need(net.all_ready(), "the relay is not ready")
    User(relay, "grace").do("create", name="Hers")
    relay.stop()
    file = relay.home / "accounts.db"
    file.write_bytes(file.read_bytes()[: file.stat().st_size // 2])
    if "--control" in sys.argv:
        need(within(30, relay.start().ready), "the node did not start")
    done = relay.cli("doctor")
    is_named = "accounts.db" in done.stdout
    verdict(not is_named, f"doctor exits with {done.returncode}, and names the damaged file: {is_named}")
