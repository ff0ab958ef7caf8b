"""The read mark starts at the join.

Bob is a private room's only member on his node. While that is cut off, Ada removes him and sends 20 messages that mention Cy.
The cut ends, and Cy joins by a link through that node. All 20 are unread. --control: Ada removes another.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    *_, here, there = net.start(3, 2)
    ada, dee, bob, cy = Person(there, "ada"), Person(there, "dee"), Person(here, "bob"), Person(here, "cy")
    room = ada.room("Garden", bob, dee)
    time.sleep(2)
    net.cut([here])
    time.sleep(2)
    ada.do("remove", room=room, who=(dee if CONTROL else bob).id)
    for number in range(20):
        ada.do("send", room=room, text=f"@cy {number}")
    link = ada.do("link", room=room)["link"]
    time.sleep(2)
    net.heal()
    cy.do("join", link=link)
    time.sleep(3)
    [mine] = cy.do("me")["rooms"]
    finish(not mine["unread"], f"from before her join Cy has {mine['unread']} unread, and {mine['mentions']} mentions")
