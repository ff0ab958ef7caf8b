"""Removing a busy moderator from a private room takes part of everybody's acknowledged history from those who join later.

Each removal moves the room to a new key. Bob, a moderator, removes 80 people, and Ada sends a message after each. Then Ada removes Bob.
Only 64 of the keys that he made still count, so the topics of the others are no longer read, and their keys are not passed on.
A newcomer's whole pages lack Ada's messages of those times, and nothing says so.

With --control Bob is made a plain member, and is not removed.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

REMOVALS = 80

with cluster("--nodes 6 --stores 3") as net:
    one, two, three = net.relays
    ada, bob, cy = (
        Person(one, "ada", rate=UNLIMITED),
        Person(two, "bob", rate=UNLIMITED),
        Person(three, "cy", rate=UNLIMITED),
    )
    room = ada.do("create", name="Garden", kind="private")["room"]
    ada.do("invite", room=room, who=bob.id)
    bob.accept(room)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    guests = [Person(two, f"guest{n}", rate=UNLIMITED).id for n in range(REMOVALS)]
    for guest in guests:
        bob.do("invite", room=room, who=guest)
    sent = []
    for n, guest in enumerate(guests):
        bob.do("remove", room=room, who=guest)
        need(within(10, lambda: guest not in ada.roles(room)), "set-up: a removal did not come")
        sent.append(ada.do("send", room=room, text=f"message {n}", key=str(n))["text"])

    if CONTROL:
        ada.do("set_role", room=room, who=bob.id, role="member")
    else:
        ada.do("remove", room=room, who=bob.id)
    need(ada.all_texts(room) == sent, "set-up: Ada lacks her own messages")
    ada.do("invite", room=room, who=cy.id)
    cy.accept(room)
    time.sleep(15)
    lacks = len(set(sent) - set(cy.all_texts(room)))
    print(f"search says complete={cy.do('search', text='message')['complete']}")
print(f"missing_for_a_newcomer={lacks} of {len(sent)}")
sys.exit(lacks > 0)
