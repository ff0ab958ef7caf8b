"""`status` exits with 0 while it says that the node is not ready, so a script takes the node for sound.

--control: all three stores stay up, and the node is ready.
"""

from ..drivers.network import Network
from ..drivers.programs import ledgerpost
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    home, *others = net.start(3)
    if not CONTROL:
        for store in others:
            store.kill()
        need(within(60, lambda: not home.ready()), "set-up: the lone store stayed ready")
    done = ledgerpost("status", "--config", home.config)
    need(("not ready" in done.stdout) != CONTROL, f"set-up: status said {done.stdout[:80]!r}")
    finish((done.returncode == 0) == CONTROL, f"status exited with {done.returncode}")
