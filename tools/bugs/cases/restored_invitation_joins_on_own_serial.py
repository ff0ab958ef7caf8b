"""`join` with a restored invitation gives out the serial of its holder's own running store.

The founder backs her invitation up, and later joins with a second store. She restores the backup without the notes beside it, and joins with
a third. That succeeds and says nothing. The third store is never listed, and its health suggests giving up the second.

A refusal that says why will do. --control keeps the notes.
"""

import shutil
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores()
    file = net.folder / "founder.json"
    backup = file.read_bytes()
    assume(net.add_store("second", "founder").ready(), "the second store is not ready")
    time.sleep(5)
    file.write_bytes(backup)
    if not CONTROL:
        shutil.rmtree(f"{file}.uses", ignore_errors=True)
    if not CONTROL and "the notes of its uses are missing" in net.cli("join", file, "--config=tried/node.toml").stderr:
        finish(file.read_bytes() == backup and not (net.folder / "tried/credential.json").exists(), "it is refused")
    file.write_bytes(backup)
    if not CONTROL:
        shutil.rmtree(f"{file}.uses", ignore_errors=True)
    third = net.add_store("third", "founder", wait=0)
    is_ready = within(30, third.ready)
    health = third.health()
    say("its health:", health)
    assume(is_ready or "serial" in str(health), "the third store is unready for another reason")
    finish(is_ready, f"the third store {'is ready' if is_ready else 'has the serial of the second'}")
