"""With siblings, a join makes a message notify that was rightly passed a moment ago.

--edit: Bob adds a mention to a message by an edit, which does not notify.
Otherwise he mentions somebody else, whose name Ada then takes.
Ada then creates a room. The node takes its cursor back a minute, and judges the message by how things are now.

The cause is `Progress::heed` in crates/chat/src/notifications/choice.rs.

--control: the node has no sibling.
"""

import sys

from ..drivers.failover import make_siblings
from ..drivers.network import Network
from ..drivers.people import Person, shared_room
from ..drivers.steps import CONTROL, assume, finish, within
from ..drivers.webhooks import Receiver, allow_webhooks

with Network() as net:
    home, _, _, first, second = net.start(3, 2, edit=allow_webhooks)
    if not CONTROL:
        make_siblings(first, second)
    ada, bob, hooks = Person(first, "ada"), Person(home, "bob"), Receiver()
    room = shared_room(bob, ada)
    ada.do("add_webhook", url=hooks.url)

    def pass_by(text: str) -> None:
        bob.do("send", room=room, text=f"@ada @carol {text}")
        assume(within(40, lambda: f"@ada @carol {text}" in hooks.texts()), "no notification came")

    message = bob.do("send", room=room, text="hello @carol")["id"]
    pass_by("one")
    if "--edit" in sys.argv:
        bob.do("edit", room=room, message=message, text="hello @ada")
    else:
        ada.do("rename", name="carol")
    pass_by("two")
    assume(len(hooks.texts()) == 2, "it notified at once")
    ada.do("create", name="Shed", kind="private")
    pass_by("three")
    finish(len(hooks.texts()) == 3, f"she was notified of {hooks.texts()}")
