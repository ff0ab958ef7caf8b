"""A restored invitation hands an invitee the serial of its holder's own running store, though `invite` is given that store's config.

Dan gets an invitation for 9 nodes, joins with one store, and backs the file up. He joins with a second store, and later restores the
file. `invite eve --config` takes the default 8 nodes, the first of which is that store's. Only one of the two stores can be listed.

--control makes the backup after the second store, so that 8 nodes are refused and Eve gets 7.
"""

import shutil
import sys
import time

from operator_rooms import need, stores, verdict
from ops import network, say, within

with network() as net:
    stores(net)
    net.invite("dan", "--nodes", 9, "--operators", 3)
    file = net.folder / "dan.json"
    net.add("dan1", "dan")
    backup = file.read_bytes()
    second = net.add("dan2", "dan")
    need(net.all_ready(), "Dan's stores are not ready")
    time.sleep(5)
    if "--control" not in sys.argv:
        file.write_bytes(backup)
        shutil.rmtree(f"{file}.uses", ignore_errors=True)
    done = second.cli("invite", "eve", "--from", file)
    say((done.stdout + done.stderr).splitlines()[0])
    if done.returncode:
        net.invite("eve", "--nodes", 7, "--config", second.config, by="dan")
    eve = net.add("eve", wait=0)
    within(30, eve.ready)
    time.sleep(10)
    say("Eve:", eve.health(), "Dan's second:", second.health())
    listed = second.status()["stores"]
    verdict(listed < 6, f"{listed} of 6 stores are listed")
