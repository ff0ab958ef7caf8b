"""Any user can make their node abort, and abort again at each start, by importing an account with a huge time of joining.

An export has a checksum and no signature, and `import` does not look at its times. The user exports an account that is in a
public room, changes its key and sets its time of joining to 2^63, imports that, and sends two messages. All positions in the room
must lie above that time, and SQLite has only one such, so the search for a free one ends in a division by zero.
The second message is stored, so the node meets it again whenever it starts.

With --control only the key is changed.
"""

import base64
import os
import sys
import time

from ..drivers.blake3 import blake3
from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.postcard import num
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 4 --stores 3") as net:
    [node] = net.relays
    node.restart()
    eve, spare = Person(node, "eve", rate=UNLIMITED), Person(node, "spare", rate=UNLIMITED)
    room = eve.do("create", name="Garden", kind="public")["room"]
    joined = num(eve.do("me")["rooms"][0]["read"])
    prefix, text = eve.do("export")["account"].split(".")
    raw = base64.urlsafe_b64decode(text + "==")
    body, key = raw[:-4], raw.index(b"\x03eve") - 32
    need(blake3(body)[:4] == raw[-4:] and joined in body, "set-up: the export has another form")
    body = body[:key] + os.urandom(32) + body[key + 32 :].replace(joined, joined if CONTROL else num(2**63), 1)
    status, _ = spare.ask(
        "import", account=f"{prefix}." + base64.urlsafe_b64encode(body + blake3(body)[:4]).decode().rstrip("=")
    )
    time.sleep(2)
    print(f"the import gets {status}, and three sends {[eve.ask('send', room=room, text=str(n))[0] for n in range(3)]}")

    def is_dead() -> bool:
        return within(8, lambda: node.child.poll() is not None)

    deaths = int(is_dead())
    if deaths:
        print(f"the node ended with status {node.child.returncode}")
        node.start()
        deaths += is_dead()
        print(f"after a restart its status is {node.child.poll()}")
print(f"aborts={deaths}")
sys.exit(deaths > 0)
