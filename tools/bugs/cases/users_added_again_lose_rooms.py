"""Losing `users.db` must cost no user their rooms, nor must a new `api.admin_name` cost the admin hers.

--control only restarts the node."""

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    home = net.node("home")
    assume(within(40, home.ready), "the relay did not become ready")
    ada, admin = User(home, "ada"), User(home, "admin", home.token)
    for user in (ada, admin):
        user.do("create", name="Garden")
    home.stop()
    if not CONTROL:
        (home.home / "users.db").unlink()
        home.edit("\n[api]\n", '\n[api]\nadmin_name = "ops"\n')
    assume(within(40, home.start().ready), "the node did not come back")
    rooms = [len(user.caught_up()["rooms"]) for user in (ada, admin)]
    finish(rooms == [1, 1], f"the user is in {rooms[0]} of 1 rooms, and the renamed admin in {rooms[1]} of 1")
