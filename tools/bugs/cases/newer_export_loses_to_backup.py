"""An import takes back the export's latest changes, if the old node could not write them to the account's backup.

An export has no versions, so every entry of the backup outranks it, older ones too. Ada's node is cut off. She changes her name,
ignores Bob again, exports her account and imports it on a node that works. There she has her former name, and no longer ignores Bob.

With --control her node is not cut off.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3") as net:
    old, new = net.relays
    ada, bob, moved = (
        Person(old, "ada", rate=UNLIMITED),
        Person(new, "bob", rate=UNLIMITED),
        Person(new, "ada", rate=UNLIMITED),
    )
    ada.do("rename", name="Former")
    ada.do("ignore", who=bob.id)
    ada.do("unignore", who=bob.id)
    time.sleep(3)
    if not CONTROL:
        net.control("partition", old)
    time.sleep(1)
    # Both hold on her node, though their answers say that the network lacks them.
    statuses = {ada.ask("rename", name="Present")[0], ada.ask("ignore", who=bob.id)[0]}
    need(statuses == {200 if CONTROL else 503}, f"set-up: her changes got {statuses}")
    time.sleep(3)
    moved.do("import", account=ada.do("export")["account"], keep=True)
    need(within(20, lambda: not moved.do("me")["catching_up"]), "set-up: the account did not catch up")
    net.control("heal")
    time.sleep(40)
    me = moved.do("me")
    print(f"40 s after the heal she is {me['name']!r}, and ignores {len(me['ignored'])}")
lost = (me["name"] != "Present") + (me["ignored"] != [bob.id])
print(f"acknowledged_changes_lost={lost} of 2")
sys.exit(lost > 0)
