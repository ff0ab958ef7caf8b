"""A `join` that fails on a full disk must work when it is repeated with room.

The node's folder is on a small file system, with 0 to 4 pages free. The invitation admits one node.
The failed try spends that, and leaves files which refuse the next. With --control there is room from the start.
"""

import os
import subprocess

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say

assume(os.environ.get("IN_OWN_NAMESPACES"), "it mounts a file system, so run it through tools.bugs")
with OperatedNetwork() as net:
    stuck = 0
    for pages in range(5):
        disk = net.folder / f"disk{pages}"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256k", "tmpfs", disk], check=True)
        (disk / "filler").write_bytes(b"" if CONTROL else bytes(4096 * (64 - pages)))
        net.invite(f"ada{pages}", "--nodes", 1)
        join = ["join", f"ada{pages}.json", "--config", disk / "node" / "node.toml"]
        done = net.cli(*join)
        if done.returncode:
            (disk / "filler").unlink()
            done = net.cli(*join)
            say(f"{pages} pages free, and then room: {done.stderr.strip()}")
        stuck += done.returncode != 0
        subprocess.run(["umount", disk], check=True)
    finish(not stuck, f"{stuck} of 5 joins stay refused once there is room")
