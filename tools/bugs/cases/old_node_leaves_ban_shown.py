"""A ban that is lifted through a node on 0.3.0 stays shown, and so does an invitation that is withdrawn through one.

--control: the moderator's node runs this release.
"""

from founded import network
from harness import need, within
from leads_net import CONTROL, Person, finish, old_relay, start

with network() as net:
    stores = start(net, 3)
    ada = Person(stores[1] if CONTROL else old_relay(net), "ada")
    bob, cy = Person(stores[0], "bob"), Person(stores[0], "cy")
    room = ada.room("Garden", bob)
    is_banned = lambda: any(it["banned"] for it in bob.do("me")["rooms"])
    ada.do("invite", room=room, who=cy.id)
    cy.invitation(room)
    ada.do("remove", room=room, who=cy.id)
    ada.do("remove", room=room, who=bob.id, ban=True)
    need(within(20, is_banned), "set-up: the ban did not show")
    ada.do("unban", room=room, who=bob.id)
    stale = lambda: ["the ban"] * is_banned() + ["the invitation"] * len(cy.do("me")["invitations"])
    finish(within(10, lambda: not stale()), f"10 s later these are still shown: {stale()}")
