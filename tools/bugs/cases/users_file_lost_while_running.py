"""A `user add` that is confirmed must last, though `users.db` was deleted under the running node.

The node makes a file of that one change, with no list before it. After a crash it does not start, nor does it from any
backup made meanwhile. With --control the file is not deleted.
"""

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    User(relay, "ada")
    if not CONTROL:
        (relay.home / "users.db").unlink()
    grace = User(relay, "grace")
    say("health:", relay.health())
    relay.crash()
    relay.start()
    is_served = within(8, lambda: grace.ask("me")[0] == 200)
    say(relay.log().splitlines()[-1])
    finish(is_served, f"the node runs: {relay.running()}; the confirmed user is served: {is_served}")
