"""The admin's account follows `api.admin_name`.

The admin has a room under release 3d626c98. The operator upgrades the node and changes that name, and the admin finds an empty account. So the
operator puts the name back. The account is still the empty one. With --control the node starts once between the upgrade and the change.
"""

import os
from pathlib import Path

import harness
from founded import network, ready
from leads_net import CONTROL, Person, add, finish, start

with network() as net:
    start(net, 3)
    new, harness.BINARY = harness.BINARY, Path(os.environ["LEDGERPOST_OLD"])
    home = add(net, "home")
    harness.BINARY = new
    ready(home)
    admin, config = Person(home, "admin", home.token), Path(home.config).read_text()
    admin.room("Garden")
    rooms = {}
    for name in ["admin"] * CONTROL + ["ops", "admin"]:
        home.stop()
        Path(home.config).write_text(config.replace("\n[api]\n", f'\n[api]\nadmin_name = "{name}"\n'))
        home.start()
        ready(home)
        rooms[name] = len(admin.do("me")["rooms"])
    finish(all(rooms.values()), f"the admin's rooms under each name: {rooms}")
