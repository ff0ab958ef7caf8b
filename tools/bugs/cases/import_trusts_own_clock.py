"""`import` on a machine whose clock is far ahead skips every message, exits with 0, and says that the network holds all.

The network lacks 200 messages that only a stopped store's folder has (here, every store's data folder was put aside). The operator imports
it on a store whose machine's clock is 40 days ahead. The command takes the messages for expired by that clock alone, though the node knows that
it is wrong, and says "The network holds all 0 unexpired messages". Whoever then deletes the folder has lost them. It must add them, or fail.

--control leaves that clock right. Needs `faketime`.
"""

import os
import shutil
import subprocess
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say

with OperatedNetwork() as net:
    nodes = net.stores(4)
    assume(set(net.fill(200)) == {201}, "publishes were refused")
    shim = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    clock = {"LD_PRELOAD": shim, "FAKETIME": "+0" if CONTROL else "+40d", "DONT_FAKE_MONOTONIC": "1"}
    importer = nodes[-1]
    for it in nodes:
        it.stop()
    folders = [shutil.move(it.data, net.folder / f"old-{it}") for it in nodes]
    for it in nodes:
        it.start()
    assume(net.all_ready(60), "the stores did not come back")
    importer.stop()
    importer.start(env=clock)
    time.sleep(6)
    say("the importing store's clock is ahead by", importer.status().get("clock_ahead_seconds"), "s")
    codes = set()
    for folder in folders:
        done = subprocess.run(
            [net.program, "import", folder, "--config", importer.config],
            env={**os.environ, **clock},
            capture_output=True,
            text=True,
            timeout=60,
        )
        say(done.returncode, (done.stdout or done.stderr).strip())
        codes.add(done.returncode)
    holes, refusals = net.read(nodes[:1])
    assume(not refusals, f"pages were refused: {refusals}")
    finish(
        codes != {0} or not holes,
        f"every import exited with {codes}, and history lacks {sum(holes.values())} of 200 messages",
    )
