"""`close_links` with `undo` puts out those whom the *last* links admitted, and nobody else.

Cy joins by Ada's link and writes. Ada closes it. Later Bob, a moderator, makes a second link, lets a raider in, and closes it.
Ada removes Bob with `undo`, and then undoes the last links to be sure. That puts out Cy, who came by the first, and hides her message.

With --control Ada removes Bob without `undo`. With --refused it is the first link that Bob has closed, and Ada makes the second:
her call then gets 400, and the raider stays, though no node runs an older release.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need

with cluster("--nodes 5 --stores 3") as net:
    here, there = net.relays
    ada, cy, bob, raider = (
        Person(here, "ada", rate=UNLIMITED),
        Person(here, "cy", rate=UNLIMITED),
        Person(there, "bob", rate=UNLIMITED),
        Person(there, "raider", rate=UNLIMITED),
    )
    first, second = (bob, ada) if "--refused" in sys.argv else (ada, bob)
    room = ada.do("create", name="Garden", kind="private")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    cy.do("join", link=link)
    cy.do("send", room=room, text="from Cy")
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    first.do("close_links", room=room)

    raider.do("join", link=second.do("link", room=room)["link"])
    second.do("close_links", room=room)
    ada.do("remove", room=room, who=bob.id, undo=not CONTROL)
    need(cy.id in ada.roles(room), "set-up: the removal put Cy out")
    answer = ada.ask("close_links", room=room, undo=True)
    roles, texts = ada.roles(room), ada.all_texts(room)
    print(
        f"the undo got {answer}; Cy is in: {cy.id in roles}; the raider is in: {raider.id in roles}; messages: {texts}"
    )
sys.exit(cy.id not in roles or raider.id in roles or texts != ["from Cy"])
