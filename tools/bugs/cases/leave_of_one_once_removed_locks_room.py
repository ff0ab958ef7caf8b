"""An acknowledged invitation, or an open link, admits to a private room.

Bob was once removed, and invited again. Cy leaves, and Bob is the next to send, so his node moves the room and passes its old keys on.
Ada invites Dan, and makes a link for Fay. Bob leaves. Dan and Fay now get 403, "no longer admits anybody", for as long as nobody
writes in the room. No fault. With --control Bob's first absence was a leave too.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    a, b, c = net.start(3)
    ada, bob, cy, dan, fay = map(Person, (a, b, b, c, c), ("ada", "bob", "cy", "dan", "fay"))
    room = ada.room("Garden", bob, cy)
    if CONTROL:
        bob.do("leave", room=room)
    else:
        ada.do("remove", room=room, who=bob.id)
    ada.do("invite", room=room, who=bob.id)
    bob.do("accept", invitation=bob.invitation(room))
    cy.do("leave", room=room)
    time.sleep(1)
    bob.do("send", room=room, text="bye, Cy")
    ada.do("invite", room=room, who=dan.id)
    link = ada.do("link", room=room)["link"]
    bob.do("leave", room=room)
    time.sleep(35)
    answers = [dan.insist("accept", invitation=dan.invitation(room)), fay.insist("join", link=link)]
    print(*answers, sep="\n")
    refused = sum(code != 200 for code, _ in answers)
    finish(not refused, f"{refused} of 2 who were invited or given an open link are refused")
