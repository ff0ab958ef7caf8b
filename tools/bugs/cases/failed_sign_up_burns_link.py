"""A sign-up link works once (rooms.md, Accounts), so a sign-up that failed and gave no token must leave it usable.

The disk has no room for `users.db` during a sign-up, which gets 503. The same link is then tried again.

--control: the disk has room.
"""

import errno

from ..drivers.disks import WRITES, Disk
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    disk = Disk(net)
    *_, relay = net.start(3, 1, env=disk.env)
    admin = Person(relay, "admin", relay.token)
    code = admin.do("sign_up_link")["code"]
    if not CONTROL:
        disk.fail(WRITES, "users.db", errno.ENOSPC)
        status, answer = admin.ask("sign_up", code=code, name="Grace")
        need(status == 503, f"set-up: the sign-up got {status} {answer}")
        disk.mend()
    status = admin.insist("sign_up", code=code, name="Grace")[0]
    finish(status == 200, f"a link that has given no token gets {status}")
