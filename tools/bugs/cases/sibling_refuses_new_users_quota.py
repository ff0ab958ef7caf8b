"""`user quota` on one sibling must know a user whom another has just added, as `user revoke` and `user reset` do.

A script adds a user on x, and at once sets her quota on y, at round trips of 100 ms. y gives a final "no user has that name", and
she keeps the default quota.

Promises: P213 (a new token works on all at once), P45 (a true cause).
Cause: `set_quota` (gateway/src/http/admin.rs) does not call `await_news`.

--control waits 2 s between the calls."""

import json
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.siblings import make_siblings, relay
from ..drivers.steps import CONTROL, assume, finish

with OperatedNetwork() as net:
    net.stores()
    x, y = (relay(net, name, rtt="100ms") for name in "xy")
    make_siblings(x, y)
    statuses = []
    for number in range(5):
        user = User(x, f"user{number}")
        time.sleep(2 * CONTROL)
        statuses.append(y.call("PUT", f"/v1/users/{user.name}/quota", json.dumps({"publish": 1000}))[0])
    assume(set(statuses) <= {204, 404}, f"the calls got {statuses}")
    finish(404 not in statuses, f"{statuses.count(404)} of 5 new users are unknown")
