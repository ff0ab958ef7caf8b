"""A mention that comes during a removal never notifies, though the removal is undone and the mention is unread.

--control: the moderator removes nobody.
"""

import time

from ..drivers.cluster import cluster
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within
from ..drivers.webhooks import collect_texts

hook, hooks = collect_texts()

with cluster('--nodes 3 --stores 3 --set api.notifications.allowed_networks=["127.0.0.1/32"]') as net:
    ada, bob, mal = map(Person, net.nodes, ("ada", "bob", "mal"))
    room = ada.room("Garden", bob, mal, kind="public")
    bob.do("add_webhook", url=hook)
    ada.do("set_role", room=room, who=mal.id, role="moderator")
    if not CONTROL:
        mal.do("remove", room=room, who=bob.id)
    time.sleep(1)
    ada.do("send", room=room, text="@bob during")
    time.sleep(3)
    ada.do("remove", room=room, who=mal.id, undo=True)
    time.sleep(2)
    ada.do("send", room=room, text="@bob after")
    need(within(20, lambda: "@bob after" in hooks), "set-up: nothing notifies")
    finish(within(3, lambda: "@bob during" in hooks), f"the webhook got {hooks}")
