"""An `undo` that succeeds gives back the invitations that the undone removals had withdrawn, also if it is a retry.

Ada invites 12 people, and Bob, a moderator, takes them off the list. Ada undoes all that he did, and her node is killed once the first
of them is invited again. Her retry succeeds. The others are on the list, and never get an invitation.

--cut: her node is cut off instead.
--control: nothing happens to her node.
"""

import sys
import threading
import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, each, finish, need, within

with Network() as net:
    *_, there = net.start(3, 1)
    here = net.launch("far", rtt="150ms")
    ready(here)
    ada, bob, guests = Person(here, "ada"), Person(there, "bob"), [Person(there, f"guest{it}") for it in range(12)]

    def invited() -> int:
        return sum(bool(it.do("me")["invitations"]) for it in guests)

    room = ada.room("Garden", bob)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    each(lambda it: ada.do("invite", room=room, who=it.id), guests, 2)
    need(within(30, lambda: invited() == 12), "set-up: the invitations did not come")
    each(lambda it: bob.do("remove", room=room, who=it.id), guests, 1)
    need(within(30, lambda: not invited()), "set-up: the invitations were not withdrawn")
    undo = {"room": room, "who": bob.id, "undo": True}
    first_try = threading.Thread(target=lambda: print(ada.ask("remove", **undo)))
    first_try.start()
    need(within(30, invited), "set-up: the undo has invited nobody")
    if "--cut" in sys.argv:
        net.cut([here])
        first_try.join()
        time.sleep(3)
        net.heal()
    elif not CONTROL:
        here.kill()
        here.start()
    first_try.join()
    ada.do("remove", **undo)
    within(20, lambda: invited() == 12)
    count, listed = invited(), len(ada.roles(room)) - 1
    finish(count == 12, f"after the undo {listed} guests are on the list, and {count} have an invitation")
