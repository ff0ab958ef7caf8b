"""An `undo` gives back an invitation that the undone removal had withdrawn, and no other.

In each of 12 rooms Ada invites Cy, who declines. Ada asks again. Before Cy answers, Bob, a moderator, takes her off the list, and
Ada undoes all that he did. Cy is then on the list with no invitation, and so cannot come in.

--declined: Bob withdraws the first invitation, and Cy declines the second. In about half of the rooms she is asked again.
--control: there is no first invitation.
"""

import sys
import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, each, finish, need, within

DECLINED = "--declined" in sys.argv

with Network() as net:
    *_, here, there = net.start(3, 2)
    ada, bob, cy = Person(here, "ada"), Person(here, "bob"), Person(there, "cy")

    def play(number: int) -> None:
        room = ada.room(f"Garden {number}", bob)
        ada.do("set_role", room=room, who=bob.id, role="moderator")

        def ask_cy(declines: bool) -> None:
            ada.do("invite", room=room, who=cy.id)
            invitation = cy.invitation(room)
            if declines:
                cy.do("decline", invitation=invitation)
            else:
                bob.do("remove", room=room, who=cy.id)

                def is_gone() -> bool:
                    return all(it["room"] != room for it in cy.do("me")["invitations"])

                need(within(30, is_gone), "set-up: an invitation was not withdrawn")

        if not CONTROL:
            ask_cy(not DECLINED)
        ask_cy(DECLINED)
        if DECLINED:
            bob.do("remove", room=room, who=cy.id)
        ada.do("remove", room=room, who=bob.id, undo=True)

    each(play, range(12), 4)
    time.sleep(6)
    within(20, lambda: DECLINED or len(cy.do("me")["invitations"]) == 12)
    count = len(cy.do("me")["invitations"])
    finish(count == (0 if DECLINED else 12), f"after the undo Cy is invited to {count} of 12 rooms")
