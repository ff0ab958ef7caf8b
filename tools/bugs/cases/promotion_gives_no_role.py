"""An acknowledged promotion gives no role, on any node. There is no fault.

Bob is a moderator of a public room, leaves it, and joins again as a member. Ada removes him with `undo`, and he joins once more. She then makes
him a moderator, and gets 200. He stays a member, and his `delete` gets 403. The `undo` voided his old leave, so the new grant does not name
it, and the leave ends that grant. invitation_admits_nobody.py has the same cause, in a private room.

--control: the removal has no `undo`.
"""

import time

from ..drivers.network import Network
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need

with Network() as net:
    stores = net.grow(*["1GB"] * 4)
    ada, bob = Person(stores[0], "ada", rate=UNLIMITED), Person(stores[1], "bob", rate=UNLIMITED)
    room = ada.do("create", name="garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    bob.do("leave", room=room)
    bob.do("join", link=link)
    ada.do("remove", room=room, who=bob.id, undo=not CONTROL)
    bob.do("join", link=link)

    ada.do("set_role", room=room, who=bob.id, role="moderator")
    spam = ada.do("send", room=room, text="spam")["id"]
    time.sleep(6)
    roles = [it.roles(room)[bob.id] for it in (ada, bob)]
    status, _ = bob.ask("delete", room=room, message=spam)
    figure = (
        f"6 s after his promotion was acknowledged, the two nodes show him as {roles}, and his `delete` gets {status}"
    )
    need(roles == ["moderator"] * 2 and status == 200, figure)
    print(figure)
