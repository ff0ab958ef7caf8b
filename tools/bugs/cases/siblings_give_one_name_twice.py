"""Of two `user add` with one name, one must be refused, on siblings too.

An app that fails over, or two operators, add "sam" on two siblings at once, at round trips of 200 ms. Both get a token. The two are
different people with one name: readers of a topic see one sender, `user reset sam` is refused for good, and `user revoke sam` ends both.

Promises: P212 (siblings serve the same users), P204 (`user reset`).
Cause: `create_user` (gateway/src/http/admin.rs) reads the log before it writes, and not again once the network has the record, as
a sign-up does for its claim.

--control adds them in turn."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.siblings import make_siblings, relay
from ..drivers.steps import CONTROL, each, finish, say

with OperatedNetwork() as net:
    net.stores()
    x, y = (relay(net, name, rtt="200ms") for name in "xy")
    make_siblings(x, y)
    twice = []
    for name in ("sam", "tom", "uli", "val", "wim"):
        time.sleep(1)
        added = each(lambda job: job[0].cli("user", "add", job[1]), [(x, name), (y, name)], 1 if CONTROL else 2)
        twice += [name] * all(it.returncode == 0 for it in added)
    for name in twice[:1]:
        say("user reset:", x.cli("user", "reset", name).stderr.strip())
    finish(not twice, f"{len(twice)} of 5 names were given to two users")
