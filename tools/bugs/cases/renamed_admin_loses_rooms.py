"""Changing `api.admin_name` silently gives the admin a new, empty account, so the rooms that she owns have no owner who can act.

configuration.md says only that the key is "the sender of what the admin token publishes". The token is the same before and after.

--control restarts without the change.
"""

import sys

from operator_rooms import User, need, stores, verdict
from ops import network, within

with network() as net:
    a, _, _ = stores(net)
    admin = User(a, "admin", a.token)
    room = admin.do("create", name="Garden")["room"]
    before = admin.caught_up()["account"]
    a.stop()
    if "--control" not in sys.argv:
        a.edit("\n[api]\n", '\n[api]\nadmin_name = "grace"\n')
    a.start()
    need(within(30, a.ready), "the node is not ready")
    me = admin.caught_up()
    is_other = me["account"] != before
    verdict(
        is_other,
        f"the admin has {'another' if is_other else 'the same'} account, in {len(me['rooms'])} rooms;"
        f" her room gets {admin.ask('messages', room=room)[0]}; health: {a.health()[1]}",
    )
