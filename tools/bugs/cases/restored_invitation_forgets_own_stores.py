"""A restored invitation hands an invitee the serial of its holder's own running store, though `invite` is given that store's config.

Dan gets an invitation for 9 nodes, joins with one store, and backs the file up. He joins with a second store, and later restores the
file. `invite eve --config` takes the default 8 nodes, the first of which is that store's. Only one of the two stores can be listed.

--control makes the backup after the second store, so that 8 nodes are refused and Eve gets 7.
"""

import shutil
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores()
    net.invite("dan", "--nodes", 9, "--operators", 3)
    file = net.folder / "dan.json"
    net.add_store("dan1", "dan")
    backup = file.read_bytes()
    second = net.add_store("dan2", "dan")
    assume(net.all_ready(), "Dan's stores are not ready")
    time.sleep(5)
    if not CONTROL:
        file.write_bytes(backup)
        shutil.rmtree(f"{file}.uses", ignore_errors=True)
    done = second.cli("invite", "eve", "--from", file)
    say((done.stdout + done.stderr).splitlines()[0])
    if done.returncode:
        net.invite("eve", "--nodes", 7, "--config", second.config, by="dan")
    eve = net.add_store("eve", wait=0)
    within(30, eve.ready)
    time.sleep(10)
    say("Eve:", eve.health(), "Dan's second:", second.health())
    listed = second.status()["stores"]
    finish(listed >= 6, f"{listed} of 6 stores are listed")
