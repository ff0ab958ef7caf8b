"""A plain member makes their node load all that somebody has sent in a room into memory, with one small call that it then refuses.

`remove` and `set_role` first list their target's messages, whole, before the caller's rank is looked at (`Job::scope` in
rooms/src/driver/jobs.rs, `Timeline::list` in chat-store/src/timeline/reading.rs), though only the ids are needed. No share
of memory or time counts that. Eve sends 180 MB, a sixth of her quota, and asks to remove herself. A moderator who removes her
has their own node do the same.

With --control she asks to remove the owner, who has sent nothing.
"""

import sys
import time
from pathlib import Path

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each, need

with cluster("--nodes 4 --stores 3") as net:
    node = net.relays[0]
    ada, eve = Bot(node, "ada"), Bot(node, "eve")
    room = ada.do("create", name="Garden", kind="public")["room"]
    eve.do("join", link=ada.do("link", room=room)["link"])
    each(lambda _: eve.do("send", room=room, text=" " * 60_000), range(3000), threads=2)

    def peak() -> int:
        return (
            int(
                next(it for it in Path(f"/proc/{node.pid}/status").read_text().splitlines() if "VmHWM" in it).split()[1]
            )
            >> 10
        )

    before, who, began = peak(), (ada if CONTROL else eve).account, time.monotonic()
    status, _ = eve.ask("remove", room=room, who=who)
    need(status == 403, f"set-up: the call got {status}")
    print(f"refused after {time.monotonic() - began:.1f} s; the node's peak was {before} MiB")
    growth = peak() - before
print(f"peak=+{growth}MiB")
sys.exit(growth > 64)
