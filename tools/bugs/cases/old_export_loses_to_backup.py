"""An export of 0.3.0 has no dates, so the account's backup overrules what its node could not publish.

Ada's node runs 0.3.0 and is cut off. She changes her name, exports her account and imports it on a node that works.

--control: her node is not cut off.
"""

import time

from founded import network
from harness import need, within
from leads_net import CONTROL, Person, cut, finish, old_relay, start

with network() as net:
    new, old = start(net, 3)[0], old_relay(net)
    ada, moved = Person(old, "ada"), Person(new, "ada")
    ada.do("rename", name="Former")
    time.sleep(3)
    cut(net, [] if CONTROL else [old])
    time.sleep(1)
    ada.do("rename", name="Present")
    time.sleep(3)
    moved.do("import", account=ada.do("export")["account"])
    need(within(20, lambda: not moved.do("me")["catching_up"]), "set-up: the account did not catch up")
    name = moved.do("me")["name"]
    finish(name == "Present", f"after the import she is {name!r}")
