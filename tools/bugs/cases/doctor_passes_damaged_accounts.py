"""`doctor` names a damaged `accounts.db` (rooms.md), and checks a node from its files whether it runs or not (commands.md).

A restore has left half of that file. On the stopped node `doctor` exits with 0 and does not name it, though the start will serve no room.
With --control the node runs.
"""

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    User(relay, "grace").do("create", name="Hers")
    relay.stop()
    file = relay.home / "accounts.db"
    file.write_bytes(file.read_bytes()[: file.stat().st_size // 2])
    if CONTROL:
        assume(within(30, relay.start().ready), "the node did not start")
    done = relay.cli("doctor")
    is_named = "accounts.db" in done.stdout
    finish(is_named, f"doctor exits with {done.returncode}, and names the damaged file: {is_named}")
