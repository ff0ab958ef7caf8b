"""After a leave and a removal have crossed, the next acknowledged invitation admits nobody. There is no fault, and no `undo`.

Bob leaves a private room just as Ada removes him. Later she invites him again and gets 200, but his `accept` gets 403. Her removal had not seen his
leave, so that does not count and the new grant does not name it. The leave then ends that grant. invitation_admits_nobody.py gets there by `undo`.

--control: she removes him a second after he has left.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from ..drivers.network import Network
from ..drivers.people import LEISURELY, Person
from ..drivers.steps import CONTROL, need, within

ROOMS = 3

with Network() as net, ThreadPoolExecutor() as pool:
    stores = net.start(4, rtt="40ms", irc=False)
    ada, bob = Person(stores[0], "ada", pace=LEISURELY), Person(stores[1], "bob", pace=LEISURELY)
    refused = 0
    for number in range(ROOMS):
        room = ada.room(f"garden{number}", bob)
        leaving = pool.submit(bob.do, "leave", room=room)
        time.sleep(1 if CONTROL else 0)
        ada.do("remove", room=room, who=bob.id)
        leaving.result()
        time.sleep(6)

        ada.do("invite", room=room, who=bob.id)

        def waiting() -> list[str]:
            return [it["id"] for it in bob.do("me")["invitations"] if it["room"] == room]

        need(within(20, waiting), "set-up: the invitation did not come")
        refused += bob.ask("accept", invitation=waiting()[0])[0] == 403
    figure = f"{refused} of {ROOMS} acknowledged invitations admitted nobody"
    need(not refused, figure)
    print(figure)
