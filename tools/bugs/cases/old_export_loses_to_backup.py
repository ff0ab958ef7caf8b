"""An export of 0.3.0 has no dates, so the account's backup overrules what its node could not publish.

Ada's node runs 0.3.0 and is cut off. She changes her name, ignores Bob, exports her account and imports it on a node that works.
She must then have both changes. With --told it will do that the answer names those that she lacks.

--control: her node is not cut off.
"""

import sys
import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    new, old = net.start_mixed(1)[-1], net.old_relay()
    ada, moved = Person(old, "ada"), Person(new, "ada")
    bob = Person(new, "bob")
    ada.do("rename", name="Former")
    for call in ("ignore", "unignore"):
        ada.do(call, who=bob.id)
    time.sleep(3)
    net.cut([] if CONTROL else [old])
    time.sleep(1)
    ada.do("rename", name="Present")
    ada.do("ignore", who=bob.id)
    time.sleep(3)
    warning = moved.do("import", account=ada.do("export")["account"]).get("warning", "")
    need(within(20, lambda: not moved.do("me")["catching_up"]), "set-up: the account did not catch up")
    me = moved.do("me")
    told = warning if "--told" in sys.argv else ""
    lost = [it for it in ("Present", bob.id) if it not in [me["name"], *me["ignored"]] and it not in told]
    finish(not lost, f"after the import she is {me['name']!r}, and has lost {lost}")
