"""One call with any token, even a read-only one, aborts the node: `add_device` with an `expires_in` that just overflows.

The text "18446744073709551615s 1000ms" makes the parser of durations panic, as the call is read and before the token's limits
are looked at. `sign_up_link` has the same field, and is read before it is refused to all but the admin.

With --control the text has 999ms, which fits.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

LIFE = f"18446744073709551615s {999 if CONTROL else 1000}ms"

aborts = 0
with cluster("--nodes 4 --stores 3") as net:
    [node] = net.relays
    token = Person(node, "ada", rate=UNLIMITED).do("add_device", name="screen", read_only=True)["token"]
    node.kill()
    for call, fields in (("add_device", {"name": "x"}), ("sign_up_link", {})):
        node.start()
        need(within(30, node.ready), "set-up: the node did not come back")
        status, _ = Person(node, token=token).ask(call, expires_in=LIFE, **fields)
        is_dead = within(3, lambda: node.child.poll() is not None)
        print(f"{call} gets {status or 'no answer'}; the node's exit status is {node.child.poll()}")
        aborts += is_dead
        if not is_dead:
            node.kill()
print(f"aborts={aborts} of 2")
sys.exit(aborts > 0)
