"""After a power cut, a webhook that was added just before is not told of a mention that came while the node was down.

The subscription is synced, in accounts.db. Its progress is in rooms.db, and is not, so at the next start the subscription begins anew.
The power fails five seconds after `add_webhook`.

--control: the node is only killed.
"""

import time

from ..drivers.mains import Mains
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, need_own_namespaces, within
from ..drivers.webhooks import Receiver, allow_webhooks

need_own_namespaces()
with Network() as net:
    *stores, relay = net.start(3, 1, edit=allow_webhooks)
    relay.stop()
    mains = Mains(net, relay, relay.home)
    mains.start()
    ready(relay)
    ann, bob, receiver = Person(relay, "ann"), Person(stores[0], "bob"), Receiver()
    room = bob.room("Garden", ann)
    time.sleep(3)
    ann.do("add_webhook", url=receiver.url)
    time.sleep(5)
    relay.kill() if CONTROL else mains.cut()

    bob.do("send", room=room, text="@ann meanwhile")
    bob.do("invite", room=bob.do("create", name="Kitchen")["room"], who=ann.id)
    bob.do("direct", who=ann.id)
    time.sleep(5)
    mains.start()
    ready(relay)
    need(within(20, lambda: len(ann.do("me")["invitations"]) == 2), "set-up: the invitations did not come")
    time.sleep(2)
    bob.do("send", room=room, text="@ann after")
    need(within(10, lambda: "@ann after" in receiver.texts()), "set-up: the webhook does not work")
    time.sleep(3)
    told = len({data["id"] for _, data in receiver.got}) - 1
    finish(
        told == 3,
        f"{told} of 3 were notified: a mention, an invitation and a request for direct messages; texts {receiver.texts()}",
    )
