"""Through a node that runs 0.3.0, an invitation admits nobody who had left and was then removed with `undo`.

--control: the removal has no `undo`.
"""

from founded import network
from leads_net import CONTROL, Person, finish, old_relay, start

with network() as net:
    bob = Person(start(net, 3)[0], "bob")
    ada = Person(old_relay(net), "ada")
    room = ada.room("Garden", bob)
    bob.do("leave", room=room)
    ada.do("remove", room=room, who=bob.id, undo=not CONTROL)
    ada.do("invite", room=room, who=bob.id)
    status, _ = bob.insist("accept", invitation=bob.invitation(room))
    finish(status == 200, f"his accept gets {status}")
