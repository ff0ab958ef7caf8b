"""A sign-up link that is made after `close_sign_ups` has returned must work, through whichever sibling.

The operator closes all links through x, and at once makes a new one through y, whose round trip is 200 ms. Both calls succeed,
and the new link never works. The same follows `admin-token` on x, which now closes the siblings' links too.

Promises: P122 (a link works until it is closed), P213.
Cause: `Call::SignUpLink` (chat/src/front/caller.rs) does not read the siblings' news first, as `reset` and `user add` do. So y puts
the link in the series that x has just ended.

--control waits 3 s between the two calls."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.siblings import make_siblings, relay
from ..drivers.steps import CONTROL, finish

TRIES = 3

with OperatedNetwork() as net:
    net.stores()
    x, y = relay(net, "x"), relay(net, "y", rtt="200ms")
    make_siblings(x, y)
    here, there, guest = User(x, "admin", x.token), User(y, "admin", y.token), User(y, "guest", "none")
    there.do("me")
    dead = 0
    for number in range(TRIES):
        time.sleep(2)
        here.do("close_sign_ups")
        time.sleep(3 if CONTROL else 0)
        code = there.do("sign_up_link")["code"]
        time.sleep(1)
        dead += guest.insist("sign_up", code=code, name=f"guest{number}")[0] != 200
    finish(not dead, f"{dead} of {TRIES} new links do not work")
