"""An `accounts.db` that vanishes under the node is written again, so a clean restart loses no key.

The file is emptied under the node, which has the last copy in memory and goes on serving. Health says nothing, and the stop does
not write it. Every account's key is then gone. With --control the file is deleted.
"""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    grace, file = User(relay, "grace"), relay.home / "accounts.db"
    grace.do("create", name="Garden")
    grace.caught_up()
    assume(within(60, lambda: time.time() - file.stat().st_mtime > 10), "the node goes on writing accounts")
    if CONTROL:
        file.unlink()
    else:
        file.write_text("")
    time.sleep(12)
    say(relay.health(), grace.ask("me")[0])
    relay.stop()
    size = file.stat().st_size
    assume(within(60, relay.start().ready), "the relay did not come back")
    within(10, lambda: grace.ask("me")[0] == 200)
    status = grace.ask("me")[0]
    finish(status == 200, f"after a clean restart she gets {status}; the file has {size} bytes")
