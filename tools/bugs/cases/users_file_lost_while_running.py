"""A `user add` that is confirmed must last, though `users.db` was deleted under the running node.

The node makes a file of that one change, with no list before it. After a crash it does not start, nor does it from any
backup made meanwhile. With --control the file is not deleted.
"""

import sys

from operator_rooms import User, need, node, stores, verdict
from ops import network, say, within

with network() as net:
    stores(net)
    relay = node(net, "relay")
    need(net.all_ready(), "the relay is not ready")
    User(relay, "ada")
    if "--control" not in sys.argv:
        (relay.home / "users.db").unlink()
    grace = User(relay, "grace")
    say("health:", relay.health())
    relay.kill()
    relay.start()
    is_served = within(8, lambda: grace.ask("me")[0] == 200)
    say(relay.log().splitlines()[-1])
    verdict(not is_served, f"the node runs: {relay.running()}; the confirmed user is served: {is_served}")
