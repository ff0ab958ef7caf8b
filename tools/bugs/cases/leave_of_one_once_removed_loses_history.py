"""A whole page has all acknowledged messages, and a removal without `purge` takes none that were acknowledged before it.

Bob was once removed from a private room, and invited again. Cy leaves, and Bob is the next to send, so his node moves the room and passes
its old keys on. Dan joins, reads all the history, and becomes a moderator. Bob leaves. Dan moves to another node, whose whole pages
lack all from before Bob's move. He removes Eve, without `purge`. Her earlier messages are then gone for good, on every node. No fault.
With --control Bob's first absence was a leave too.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    a, b, c = net.start(3)
    ada, eve, bob, cy, dan, moved = map(Person, (a, a, b, b, b, c), ("ada", "eve", "bob", "cy", "dan", "dan"))
    room = ada.room("Garden", bob, cy, eve)
    sent = {eve.do("send", room=room, text=f"minutes, part {n}")["id"] for n in range(10)}

    def lacks(reader: Person) -> int:
        return len(sent - {it["id"] for it in reader.messages(room)})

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
    dan.do("accept", invitation=dan.invitation(room))
    ada.do("set_role", room=room, who=dan.id, role="moderator")
    need(not lacks(dan), "set-up: Dan lacks the history")
    bob.do("leave", room=room)
    moved.do("import", account=dan.do("export")["account"], keep=True)
    time.sleep(6)
    hole = lacks(moved)
    moved.do("remove", room=room, who=eve.id)
    ada.do("send", room=room, text="later")
    time.sleep(6)
    lost = lacks(ada)
    finish(
        not hole and not lost,
        f"whole pages lacked {hole} of {len(sent)} acknowledged messages, and {lost} are lost for all",
    )
