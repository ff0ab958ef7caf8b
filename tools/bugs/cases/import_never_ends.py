"""`import` never ends if the folder has messages that the keepers count as expired. It sends the same ones again and again, with no pause.

Three stores keep messages for 20 s. One's folder is copied, with 300 messages. After they have expired, a store is restarted, and the copy is imported
through it as soon as it is ready. The import must end, as it does a little later. It goes on for good, and prints nothing.

--during: no restart. The import begins while the messages are unexpired, and a store is paused for 6 s, in which they expire.
--control: the import begins 15 s after the restart.
"""

import shutil
import signal
import subprocess
import sys
import time

from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL

with Network(("store", 'retention = "20s"'), bootstraps=3) as net:
    via, other, copied = stores = net.grow(*["1GB"] * 3)
    time.sleep(3)
    fill(stores, ["general"], 300, 2000)
    published = time.monotonic()
    time.sleep(2)
    copied.stop()
    shutil.copytree(copied.data, net.folder / "copy")
    copied.start()
    ready(copied)
    if "--during" in sys.argv:
        time.sleep(max(0, published + 17 - time.monotonic()))
        other.child.send_signal(signal.SIGSTOP)
    else:
        time.sleep(28)
        via.stop()
        via.start()
        ready(via)
        time.sleep(15 * (CONTROL))
    before = via.status()
    print("the node gives the retention as", before["store"]["retention_seconds"])
    command = subprocess.Popen(
        [BINARY, "import", net.folder / "copy", "--config", via.config],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        if "--during" in sys.argv:
            time.sleep(6)
            other.child.send_signal(signal.SIGCONT)
        said = command.communicate(timeout=30)[0]
    except subprocess.TimeoutExpired:
        sent = via.status()["counters"]["wire_bytes_sent"] - before["counters"]["wire_bytes_sent"]
        print("a publish through that node gets", via.publish("general", "x" * 2000))
        sys.exit(f"the import of 0.6 MB still runs after 30 s, and its node has sent {sent / 1e6:.0f} MB")
    finally:
        command.kill()
    print("a publish through that node gets", via.publish("general", "x" * 2000))
    print(f"the import exits with {command.returncode}: {' / '.join(said.strip().splitlines()[-2:])}")
    sys.exit(command.returncode != 0)
