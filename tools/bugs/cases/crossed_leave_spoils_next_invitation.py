"""After a leave and a removal have crossed, the next acknowledged invitation admits nobody. There is no fault, and no `undo`.

Bob leaves a private room just as Ada removes him. Later she invites him again and gets 200, but his `accept` gets 403. Her removal had not seen his
leave, so that does not count and the new grant does not name it. The leave then ends that grant. invitation_admits_nobody.py gets there by `undo`.

--control: she removes him a second after he has left.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from founded import network
from harness import need, within
from record_rooms import Person, start

ROOMS = 3

with network() as net, ThreadPoolExecutor() as pool:
    stores = start(net, 4, rtt="40ms")
    ada, bob = Person(stores[0], "ada"), Person(stores[1], "bob")
    refused = 0
    for number in range(ROOMS):
        room = ada.room(f"garden{number}", bob)
        leaving = pool.submit(bob.do, "leave", room=room)
        time.sleep(1 if "--control" in sys.argv else 0)
        ada.do("remove", room=room, who=bob.id)
        leaving.result()
        time.sleep(6)

        ada.do("invite", room=room, who=bob.id)
        waiting = lambda: [it["id"] for it in bob.do("me")["invitations"] if it["room"] == room]
        need(within(20, waiting), "set-up: the invitation did not come")
        refused += bob.call("accept", invitation=waiting()[0])[0] == 403
    figure = f"{refused} of {ROOMS} acknowledged invitations admitted nobody"
    need(not refused, figure)
    print(figure)
