"""After `join --index`, an old invitation without its notes is no longer refused, and `invite` gives out a running store's serials again.

The founder restores her invitation from before she invited Dan, and its `.uses` folder is lost. `invite` is refused, rightly. She sets up
a relay with `join --index`, as the manual says. That makes a new `.uses` folder, which knows nothing of Dan. The same `invite` now succeeds
with no warning. Eve's store is never listed, and its health suggests giving up Dan's, which runs.

--control leaves the `join` out.

Promise: P211.
"""

import shutil

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    file = net.folder / "founder.json"
    backup = file.read_bytes()
    assume(net.add_store("dan").ready(), "Dan's store is not ready")
    file.write_bytes(backup)
    shutil.rmtree(f"{file}.uses")
    assume(net.cli("invite", "eve", "--from", file).returncode == 1, "the old invitation is not refused at first")
    if not CONTROL:
        net.join("second", "founder", None, "--index=5")
    done = net.cli("invite", "eve", "--from", file)
    if done.returncode:
        finish("notes of its uses" in done.stderr, "invite is still refused")
    eve = net.join("eve", "eve", "20GB").start()
    within(40, lambda: eve.ready() or "serial" in str(eve.health()))
    finish(eve.ready(), f"invite warns of {done.stderr!r}, and Eve's store says {eve.health()}")
