"""The retry of a `send` after a `purge` is a second message, so what was purged shows again on every node. There is no fault.

Bob sends with a key, and Ada purges his messages. He is neither removed nor renamed. His client, which never saw its answer, sends the same key and
text through the same node. A post names its author's purges, so the retry gets another id, and stands.

--control: Ada deletes the message instead.
"""

import time

from ..drivers.network import Network
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need

with Network() as net:
    stores = net.grow(*["1GB"] * 4)
    ada, bob = Person(stores[0], "ada", rate=UNLIMITED), Person(stores[1], "bob", rate=UNLIMITED)
    room = ada.do("create", name="garden", kind="public")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    first = bob.do("send", room=room, text="spam", key="one")["id"]
    if CONTROL:
        ada.do("delete", room=room, message=first)
    else:
        ada.do("purge", room=room, who=bob.id)
    time.sleep(2)
    need(not ada.all_texts(room), "set-up: the message was not taken away")

    second = bob.do("send", room=room, text="spam", key="one")["id"]
    time.sleep(6)
    shown = ada.all_texts(room)
    figure = f"the retry has {'the same' if first == second else 'another'} id, and the room shows {shown}"
    need(first == second and not shown, figure)
    print(figure)
