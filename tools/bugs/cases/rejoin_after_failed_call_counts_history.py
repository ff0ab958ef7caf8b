"""A read mark starts where you joined, and a deletion holds on every node within 5 s, in pages and in search.

One call of Bob's fails in a short partition. He then leaves the private room, as its only member on his node. Ada writes three messages, and later
invites him again. All three count as unread, though they are from before his join.

With --import Cy moves to that node instead. Her search and her partial page show a message that was deleted 6 s ago. With --control no call fails.
"""

import sys
import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    store, other, _, home = net.start(3, 1, rtt="40ms")
    ada, bob, cy, moved = Person(store, "ada"), Person(home, "bob"), Person(other, "cy"), Person(home, "cy")
    room = ada.room("Garden", bob, cy)
    secret = ada.do("send", room=room, text="secret")["id"]
    time.sleep(1)
    if not CONTROL:
        net.cut([home])
        time.sleep(1)
        need(bob.ask("send", room=room, text="bye")[0] == 503, "set-up: the send did not fail")
        net.heal()
    bob.do("leave", room=room)
    time.sleep(2)
    for number in range(3):
        ada.do("send", room=room, text=f"away {number}")
    ada.do("delete", room=room, message=secret)
    time.sleep(6)
    if "--import" in sys.argv:
        moved.do("import", account=cy.do("export")["account"])
        found = moved.do("search", text="secret")["messages"]
        finish(not found, f"search finds {len(found)} deleted messages")
    ada.do("invite", room=room, who=bob.id)
    bob.do("accept", invitation=bob.invitation(room))
    time.sleep(3)
    bob.messages(room)
    unread = bob.do("me")["rooms"][0]["unread"]
    finish(not unread, f"{unread} messages from before the join are unread")
