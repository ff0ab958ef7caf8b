"""An account that moves back to its first node must be the same person in the same rooms there (rooms.md, Accounts).

Dee moves, joins a room and is renamed. Then she takes a new export back to her first node, and tries it as her old user and as a new one.
It is enough if either ends up with her rooms, with or without the import. With `--control` she moves on to a third node.
"""

import sys

from ..drivers.api import Json
from ..drivers.cluster import cluster
from ..drivers.people import ONCE, User
from ..drivers.steps import CONTROL, need, slept, within

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    first, second, third = net.nodes
    ada, dee, away = User(third, "ada", pace=ONCE), User(first, "dee", pace=ONCE), User(second, "dee", pace=ONCE)
    links = [ada.do("link", room=ada.do("create", name=name)["room"])["link"] for name in ("Before", "After")]
    dee.do("join", link=links[0])
    away.do("import", account=dee.do("export")["account"])
    need(within(20, lambda: not away.do("me")["catching_up"]), "set-up: the first move did not end")
    away.do("join", link=links[1])
    away.do("rename", name="Dee Moved")
    export = away.do("export")["account"]
    users = [User(third, "back", pace=ONCE)] if CONTROL else [dee, User(first, "back", pace=ONCE)]
    for user in users:
        print("import:", *user.ask("import", account=export))

    def best() -> Json:
        return max((user.do("me") for user in users), key=lambda me: len(me["rooms"]))

    within(30, lambda: slept(0.4) and len(best()["rooms"]) == 2)
    me = best()
print(f"she is {me['name']!r} with {len(me['rooms'])} of 2 rooms, and catching_up is {me['catching_up']}")
sys.exit(len(me["rooms"]) != 2)
