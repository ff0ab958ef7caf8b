"""`updates` leaves out edits and reactions that are dated over 15 minutes before their reader's join.

Ada's relay is an hour behind, which the network accepts. Bob has just joined. Her new message comes in his `updates`,
but her edit of it and her reaction never do, so his client keeps the old text. His pages have both. In the same way, one
who joins while all clocks are ahead gets no edit or reaction until that time has come. Needs `faketime`.

--control: her clock is 10 minutes behind.
"""

import time

from ..drivers.clocks import faketime
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import LEISURELY, Person
from ..drivers.steps import CONTROL, need, within

with Network() as net:
    *stores, slow, home = net.start(4, 2, irc=False)
    slow.stop()
    slow.start(faketime("-10m" if CONTROL else "-1h"))
    ready(slow)
    ada, bob = Person(slow, "ada", pace=LEISURELY), Person(home, "bob", pace=LEISURELY)
    room = ada.room("garden", bob, kind="public")
    bob.messages(room)
    cursor = bob.do("me")["cursor"]

    sent = ada.do("send", room=room, text="we meet on Monday")["id"]
    need(within(10, lambda: bob.do("updates", after=cursor)["messages"]), "set-up: the message did not come")
    cursor = bob.do("updates", after=cursor)["cursor"]
    ada.do("edit", room=room, message=sent, text="we meet on Friday")
    ada.do("react", room=room, message=sent, emoji="heart")
    time.sleep(10)

    shown, news = bob.messages(room)[-1], bob.do("updates", after=cursor)
    need(shown["edited"] and shown["reactions"], "set-up: pages lack the edit or the reaction")
    figure = f"pages have the edit and the reaction; `updates` gave {len(news['edited'])} edits and {len(news['reactions'])} reactions"
    need(news["edited"] and news["reactions"], figure)
    print(figure)
