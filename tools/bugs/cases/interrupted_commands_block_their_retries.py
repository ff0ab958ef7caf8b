"""An `invite` or a `join` that is interrupted before it has used anything up must work when it is repeated.

Each waits for the lock on the invitation's folder, as behind another command, and gets SIGTERM. `invite` leaves an empty
invitation, and `join` a config and a key without a credential. With --control neither is begun before.
"""

import fcntl
import os
import subprocess
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, finish, say

with OperatedNetwork() as net:
    stuck = 0
    for command in ("invite ada --from founder.json", "join founder.json --config new/node.toml"):
        if not CONTROL:
            lock = os.open(net.folder, os.O_RDONLY)
            fcntl.flock(lock, fcntl.LOCK_EX)
            with subprocess.Popen([BINARY, *command.split()], cwd=net.folder) as child:
                time.sleep(2)
                child.terminate()
            os.close(lock)
        done = net.cli(*command.split())
        say(command, done.stderr.strip())
        stuck += done.returncode != 0
    finish(not stuck, f"{stuck} of 2 repeats are refused")
