"""A `user add` that is confirmed must last, though `users.json` lost its last newline under the running node.

A tool writes the file back without it. The node appends to that line, and after a crash it does not start.
With --control the newline stays.
"""

import sys

from operator_rooms import User, need, node, stores, verdict
from ops import network, say, within

with network() as net:
    stores(net)
    relay = node(net, "relay")
    need(net.all_ready(), "the relay is not ready")
    User(relay, "ada")
    file = relay.home / "users.json"
    file.write_text(file.read_text().rstrip() + "\n" * ("--control" in sys.argv))
    grace = User(relay, "grace")
    relay.kill()
    relay.start()
    is_served = within(8, lambda: grace.ask("me")[0] == 200)
    say(relay.log().splitlines()[-1])
    verdict(not is_served, f"the node runs: {relay.running()}; the confirmed user is served: {is_served}")
