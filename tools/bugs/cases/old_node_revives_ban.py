"""A ban that a promotion has beaten counts again, if its target is demoted through a node that runs 0.3.0.

Links are slow, so that the two calls cross. --control: nobody bans him.
"""

import time

from founded import network
from harness import each, need
from leads_net import CONTROL, Person, finish, old_relay, start

with network() as net:
    a, b, _ = start(net, 3, rtt="200ms")
    ada, mo, bob = Person(old_relay(net, rtt="200ms"), "ada"), Person(a, "mo"), Person(b, "bob")
    room = ada.room("Garden", mo, bob, kind="public")
    ada.do("set_role", room=room, who=mo.id, role="moderator")
    calls = [lambda: ada.ask("set_role", room=room, who=bob.id, role="moderator")]
    calls += [] if CONTROL else [lambda: mo.ask("remove", room=room, who=bob.id, ban=True)]
    statuses = each(lambda call: call()[0], calls)
    time.sleep(2)
    need(set(statuses) == {200} and mo.roles(room)[bob.id] == "moderator", "set-up: the two calls did not cross")
    ada.do("set_role", room=room, who=bob.id, role="member")
    time.sleep(6)
    role = mo.roles(room).get(bob.id) or "banned"
    finish(role == "member", f"after the demotion he is {role}")
