"""`@Ada` reaches everybody of that name (rooms.md, Daily use).

In `@bob/@ada can one of you look?` only Bob is mentioned: any `@` after a slash is taken for part of a web address. No fault.
With --control a comma stands between the names.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    cy, bob, ada = (Person(node, name, rate=UNLIMITED) for node, name in zip(net.nodes, ["cy", "bob", "ada"]))
    room = cy.do("create", name="Office")["room"]
    link = cy.do("link", room=room)["link"]
    bob.do("join", link=link)
    ada.do("join", link=link)
    sent = cy.do("send", room=room, text=f"@bob{',' if CONTROL else '/'}@ada can one of you look?")["id"]
    missed = sum(
        not it.do("messages", room=room, around=sent, limit=1)["messages"][0]["mentions_me"] for it in (bob, ada)
    )
print(f"{missed} of 2 people were not mentioned")
sys.exit(bool(missed))
