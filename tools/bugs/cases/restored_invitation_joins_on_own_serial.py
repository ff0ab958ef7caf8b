"""`join` with a restored invitation gives out the serial of its holder's own running store.

The founder backs her invitation up, and later joins with a second store. She restores the backup without the notes beside it, and joins with
a third. That succeeds and says nothing. The third store is never listed, and its health suggests giving up the second.

--control keeps the notes.
"""

import shutil
import sys
import time

from operator_rooms import need, stores, verdict
from ops import network, say, within

with network() as net:
    stores(net)
    file = net.folder / "founder.json"
    backup = file.read_bytes()
    need(net.add("second", "founder").ready(), "the second store is not ready")
    time.sleep(5)
    file.write_bytes(backup)
    if "--control" not in sys.argv:
        shutil.rmtree(f"{file}.uses", ignore_errors=True)
    third = net.add("third", "founder", wait=0)
    is_ready = within(30, third.ready)
    health = third.health()
    say("its health:", health)
    need(is_ready or "serial" in str(health), "the third store is unready for another reason")
    verdict(not is_ready, f"the third store {'is ready' if is_ready else 'has the serial of the second'}")
