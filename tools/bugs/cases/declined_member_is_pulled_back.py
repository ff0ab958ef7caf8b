"""One who declines an invitation must stay out of the room.

Bob is removed from a private room, is invited again, and declines. Ada then gives him a role. His node joins for him: he has the
room again, and its members see his name. With --control he has also dropped the room from his list, by `leave`.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada, bob = Person(net.nodes[0], "ada", rate=UNLIMITED), Person(net.nodes[1], "bob", rate=UNLIMITED)
    room = ada.do("create", name="Garden", kind="private")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    need(within(10, lambda: bob.id in ada.roles(room)), "set-up: he did not join")
    ada.do("remove", room=room, who=bob.id)
    time.sleep(2)
    if CONTROL:
        bob.do("leave", room=room)
    ada.do("invite", room=room, who=bob.id)
    need(within(15, lambda: bob.do("me")["invitations"]), "set-up: no invitation")
    bob.do("decline", invitation=bob.do("me")["invitations"][0]["id"])
    time.sleep(2)
    ada.ask("set_role", room=room, who=bob.id, role="owner")

    def roles() -> list[str]:
        return [it["role"] for it in bob.do("me")["rooms"] if it.get("role")]

    within(7, roles)
    print(f"after declining, Bob has the roles {roles()}")
    sys.exit(bool(roles()))
