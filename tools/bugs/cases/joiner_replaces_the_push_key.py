"""A node that becomes a sibling must not change the key of Web Push, to which the users' browsers have subscribed.

Two nodes have run 0.4.0. On the joiner a trial user has asked for the key, and was revoked, so it has no users. Both are upgraded,
and made siblings. In half of all pairs the first node then has the joiner's key, which a push service refuses for every earlier
subscription. The case looks into the files to choose that half.

Promises: P89, P213 (subscriptions are shared).
Cause: `inherit_settings` (users/src/users/accounts.rs) gives both keys the version zero, so the greater bytes win once `join`
(users/src/users/siblings.rs) has merged the joiner's log into the siblings'.

--control chooses the other half."""

import json
import sqlite3
import time
from contextlib import closing

from ..drivers.node import Node
from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.programs import BINARY, old_release
from ..drivers.siblings import make_siblings, must, relay
from ..drivers.steps import CONTROL, assume, finish, within


def private_key(node: Node) -> bytes:
    with closing(sqlite3.connect(node.home / "accounts.db")) as file:
        return bytes(json.loads(file.execute("SELECT * FROM vapid_key").fetchone()[1]))


with OperatedNetwork() as net:
    net.mixed_stores()
    net.program = old_release()
    users = {node: Person(node, "ada") for node in (relay(net, "x"), relay(net, "y"))}
    keys = {node: user.do("push_key")["key"] for node, user in users.items()}
    first, joiner = sorted(users, key=private_key, reverse=CONTROL)
    must(joiner, "user", "revoke", "ada")
    for node in users:
        node.stop()
        node.program = BINARY
        assume(within(30, node.start().ready), "a node did not come back")
    time.sleep(3)
    assume(users[first].do("push_key")["key"] == keys[first], "the upgrade has changed the key")
    make_siblings(first, joiner)
    has_changed = within(10, lambda: users[first].do("push_key")["key"] != keys[first])
    finish(not has_changed, f"the first node's push key has changed: {has_changed}")
