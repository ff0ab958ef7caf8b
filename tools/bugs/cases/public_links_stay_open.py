"""`close-links` on a public room says "Done." and exits with 0, but closes nothing, and `--undo` puts nobody out.

A moderator whose link has got out is told that it worked, and the link goes on admitting. `Action::CloseLinks` in
rooms/src/driver/plan.rs never looks at the room's kind. Either refusing the call or closing the link passes.

--control: the room is private.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.programs import Done, ledgerpost
from ..drivers.steps import CONTROL, need

kind = "private" if CONTROL else "public"

with cluster("--nodes 3 --stores 3") as net:

    def room(node: str, *words: str) -> Done:
        return ledgerpost("room", "--dir", net.folder, "--node", node, *words)

    def must(*words: str) -> str:
        done = room(*words)
        need(done.returncode == 0, f"set-up: {words[1]}: {done.stderr}")
        return done.stdout.strip()

    id = must("n0", "create", "Square", "--kind", kind)
    link = must("n0", "link", id)
    must("n1", "join", link)
    time.sleep(1)
    closed = room("n0", "close-links", id, "--undo")
    time.sleep(6)
    room("n2", "join", link)
    time.sleep(1)
    inside = must("n0", "members", id).count(" member ")
    print(
        f"close-links --undo exited with {closed.returncode}; {inside} of the 2 who used the link, before and after, are members"
    )
    sys.exit(closed.returncode == 0 and inside > 0)
