"""An invitation admits to a private room, a member reads its history, nodes agree, and a removal without `purge` takes no earlier message.

Bob was once banned, and then unbanned and invited again. Cy leaves, and Bob is the next to send, so his node moves the room. From then on
a newcomer's `accept` gets 403, however busy the room is. Once Ada has changed the description, Dan gets in. His whole pages lack the
history, and his node takes Bob for banned. As a moderator he removes Eve, whose earlier messages are then gone on every node. No fault.
With --control Bob was removed, and not banned.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    a, b, c = net.start(3)
    ada, eve, bob, cy, dan = map(Person, (a, a, b, b, c), ("ada", "eve", "bob", "cy", "dan"))
    room = ada.room("Garden", bob, cy, eve)
    sent = {eve.do("send", room=room, text=f"minutes, part {n}")["id"] for n in range(10)}

    def lacks(reader: Person) -> int:
        return len(sent - {it["id"] for it in reader.messages(room)})

    ada.do("remove", room=room, who=bob.id, ban=not CONTROL)
    ada.do("unban", room=room, who=bob.id)
    ada.do("invite", room=room, who=bob.id)
    bob.do("accept", invitation=bob.invitation(room))
    cy.do("leave", room=room)
    time.sleep(1)
    bob.do("send", room=room, text="bye, Cy")

    ada.do("invite", room=room, who=dan.id)
    ada.do("send", room=room, text="Dan is coming")
    invitation = dan.invitation(room)
    code, _ = dan.insist("accept", invitation=invitation)
    ada.do("describe", room=room, description="Seeds and tools")
    dan.do("accept", invitation=invitation)
    ada.do("set_role", room=room, who=dan.id, role="moderator")
    bob.do("send", room=room, text="hello, Dan")
    time.sleep(35)
    hole = lacks(dan)
    print("Bob's role for Ada and for Dan:", [it.roles(room).get(bob.id) for it in (ada, dan)])
    print("Dan's page:", [it["text"] for it in dan.messages(room)][-3:])
    dan.do("remove", room=room, who=eve.id)
    ada.do("send", room=room, text="later")
    time.sleep(6)
    lost = lacks(ada)
    finish(
        (code, hole, lost) == (200, 0, 0),
        f"`accept` got {code}, whole pages lacked {hole} of {len(sent)} acknowledged messages, and {lost} are lost for all",
    )
