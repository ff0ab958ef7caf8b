"""Losing users.json costs more than operating.md's "add the users again": each user comes back as a stranger to their rooms.

accounts.db is intact. An account belongs to the hash of its user's token, so a user who is added again gets a new, empty one.
Likewise the admin loses their rooms when `api.admin_name` changes. Only `recover` and an `import` by each user bring them back.

--control only restarts the node.
"""

import sys

from operator_rooms import User, need, node, stores, verdict
from ops import network, within

CONTROL = "--control" in sys.argv

with network() as net:
    stores(net)
    home = node(net, "home")
    need(within(40, home.ready), "the relay did not become ready")
    ada, admin = User(home, "ada"), User(home, "admin", home.token)
    for user in (ada, admin):
        user.do("create", name="Garden")
    home.stop()
    if not CONTROL:
        (home.home / "users.json").unlink()
        home.edit("\n[api]\n", '\n[api]\nadmin_name = "ops"\n')
    need(within(40, home.start().ready), "the node did not come back")
    if not CONTROL:
        ada = User(home, "ada")
    rooms = [len(user.caught_up()["rooms"]) for user in (ada, admin)]
    verdict(
        rooms != [1, 1],
        f"the user who was added again is in {rooms[0]} of 1 rooms, and the renamed admin in {rooms[1]} of 1",
    )
