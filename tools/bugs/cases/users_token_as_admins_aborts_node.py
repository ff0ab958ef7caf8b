"""A user's token in `admin.token` must be refused, or at least do no harm once it is replaced.

`ledgerpost user add grace > new; mv new admin.token`, and SIGHUP: the admin takes her place in the table of tokens. The
operator then deletes the file and reloads, as the manual says. The next `user list` aborts the node.
With --control the file gets a token that is nobody's.
"""

import signal
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, finish, say

with OperatedNetwork() as net:
    store = net.stores()[0]
    grace, file = User(store, "grace"), store.home / "admin.token"
    file.write_text("0123456789abcdef" * 3 if CONTROL else grace.token)
    store.child.send_signal(signal.SIGHUP)
    time.sleep(1)
    file.unlink()
    store.child.send_signal(signal.SIGHUP)
    time.sleep(1)
    listed = store.cli("user", "list")
    time.sleep(3)
    say([line for line in store.log().splitlines() if "panicked" in line])
    finish(not listed.returncode and store.running(), f"after `user list` the node runs: {store.running()}")
