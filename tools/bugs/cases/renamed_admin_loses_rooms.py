"""Changing `api.admin_name` silently gives the admin a new, empty account, so the rooms that she owns have no owner who can act.

configuration.md says only that the key is "the sender of what the admin token publishes". The token is the same before and after.

--control restarts without the change.
"""

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    a, _, _ = net.stores()
    admin = User(a, "admin", a.token)
    room = admin.do("create", name="Garden")["room"]
    before = admin.caught_up()["account"]
    a.stop()
    if not CONTROL:
        a.edit("\n[api]\n", '\n[api]\nadmin_name = "grace"\n')
    a.start()
    assume(within(30, a.ready), "the node is not ready")
    me = admin.caught_up()
    is_other = me["account"] != before
    finish(
        not is_other,
        f"the admin has {'another' if is_other else 'the same'} account, in {len(me['rooms'])} rooms; her room gets {admin.ask('messages', room=room)[0]}; health: {a.health()[1]}",
    )
