"""Losing `users.db` must cost no user their rooms, nor must a new `api.admin_name` cost the admin hers.

--control only restarts the node."""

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
        (home.home / "users.db").unlink()
        home.edit("\n[api]\n", '\n[api]\nadmin_name = "ops"\n')
    need(within(40, home.start().ready), "the node did not come back")
    rooms = [len(user.caught_up()["rooms"]) for user in (ada, admin)]
    verdict(
        rooms != [1, 1],
        f"the user is in {rooms[0]} of 1 rooms, and the renamed admin in {rooms[1]} of 1",
    )
