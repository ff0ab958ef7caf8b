"""The first eight digits "will do for the id of ... somebody in your rooms" (rooms.md, Calls), and the whole id always does.

Ada shares a public room with Bob, and with a user of her node whose name is Bob's eight digits. She invites those digits
to a private room. Bob must get the invitation, or the call be refused. With --control the user has another name.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, within

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada, bobs = (
        Person(net.nodes[0], "ada", rate=UNLIMITED),
        (Person(net.nodes[1], f"bob{n}", rate=UNLIMITED) for n in range(100)),
    )
    # A user's name starts with a letter.
    bob = next(it for it in bobs if it.id[0].isalpha())
    eve = Person(net.nodes[0], "eve" if CONTROL else bob.id[:8], rate=UNLIMITED)
    lobby = ada.do("create", name="Lobby", kind="public")["room"]
    link = ada.do("link", room=lobby)["link"]
    bob.do("join", link=link)
    eve.do("join", link=link)
    within(10, lambda: len(ada.roles(lobby)) == 3)
    secret = ada.do("create", name="Secret", kind="private")["room"]
    ada.ask("invite", room=secret, who=bob.id[:8])

    def invited() -> list[str]:
        return [name for name, it in (("Bob", bob), ("the namesake", eve)) if it.do("me")["invitations"]]

    within(10, invited)
    print(f"an invitation for Bob's digits reached {invited()}")
    sys.exit("the namesake" in invited())
