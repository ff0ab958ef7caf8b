"""One user's search must stay within the node's limits on memory.

Without a prefix index, FTS5 answers `"abc"*` by merging every match's positions into one buffer, for each such word of the
query, whatever its LIMIT and rowid range. The node makes each of up to 32 words a prefix, keeps repeats, and sets no
`hard_heap_limit`. Eve sends 60 MB to a room of her own, which is 6% of the default quota, and searches it once.

With --control the words are quoted, so that they are no prefixes.
"""

import json
import os
import sys
import time
from pathlib import Path

from ..drivers.api import Answer, Api
from ..drivers.cluster import cluster
from ..drivers.node import Node
from ..drivers.people import User
from ..drivers.steps import CONTROL, each, need, within


def chat(node: Api, call: str, **fields: object) -> Answer:
    return node.call("POST", f"/v1/chat/{call}", json.dumps(fields), timeout=30)


def peak_mib(node: Node) -> int:
    return int(Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


with cluster("--nodes 4 --stores 3") as net:
    node = net.relays[0]
    eve = User(node, "eve")
    room = chat(eve, "create", name="Room", kind="public")[1]["room"]

    def send(number: int) -> None:
        need(
            within(60, lambda: chat(eve, "send", room=room, text="aaa " * 15_000, key=str(number))[0] == 200),
            "set-up: not sent",
        )

    each(send, range(int(os.environ.get("COUNT", "1000"))), threads=4)
    time.sleep(2)
    before, start = peak_mib(node), time.monotonic()
    status, _ = chat(eve, "search", text=('"aaa" ' if CONTROL else "aaa ") * 32, limit=1)
    growth = peak_mib(node) - before
    print(
        f"one search for one message got {status} after {time.monotonic() - start:.1f} s, and raised the node's peak memory from {before} MiB by {growth} MiB"
    )
    sys.exit(growth > 128)
