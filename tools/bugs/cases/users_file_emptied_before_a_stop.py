"""A `users.db` that vanishes under the node is written again (changelog), so a clean restart loses no user.

The file is emptied under the node, and the next start fails. With --link it is a link, which is deleted, and all tokens then get 401.
Neither health nor the log says anything before the stop. With --control a plain file is deleted.
"""

import shutil
import sys
import time

from ..drivers.backups import confirm
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    grace, file = User(relay, "grace"), relay.home / "users.db"
    if CONTROL:
        file.unlink()
    elif "--link" in sys.argv:
        relay.stop()
        file.symlink_to(shutil.move(file, net.folder))
        confirm(relay.start())
        file.unlink()
    else:
        file.write_text("")
    time.sleep(7)
    say(relay.health())
    relay.stop()
    relay.start()
    within(60, lambda: grace.ask("me")[0] in (200, 401) or not relay.running())
    status = grace.ask("me")[0]
    finish(status == 200, f"after a clean restart she gets {status}; the node runs: {relay.running()}")
