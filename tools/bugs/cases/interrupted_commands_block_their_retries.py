"""An `invite` or a `join` that is interrupted before it has used anything up must work when it is repeated.

Each waits for the lock on the invitation's folder, as behind another command, and gets SIGTERM. `invite` leaves an empty
invitation, and `join` a config and a key without a credential. With --control neither is begun before.
"""

import fcntl
import os
import subprocess
import sys
import time

from operator_rooms import verdict
from ops import BINARY, network, say

with network() as net:
    stuck = 0
    for command in ("invite ada --from founder.json", "join founder.json --config new/node.toml"):
        if "--control" not in sys.argv:
            lock = os.open(net.folder, os.O_RDONLY)
            fcntl.flock(lock, fcntl.LOCK_EX)
            with subprocess.Popen([BINARY, *command.split()], cwd=net.folder) as child:
                time.sleep(2)
                child.terminate()
            os.close(lock)
        done = net.cli(*command.split())
        say(command, done.stderr.strip())
        stuck += done.returncode != 0
    verdict(stuck, f"{stuck} of 2 repeats are refused")
