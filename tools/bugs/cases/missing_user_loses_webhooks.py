"""One start without `users.db` deletes every user's webhooks and push subscriptions for good, though the file is then put back.

An operator restores a node, overlooks `users.db`, sees that tokens fail, and restores it too. Users are served again with their accounts
and rooms, as rooms.md says. But they get no more notifications, and nothing tells them. A subscription should end only with its token.

--control: the file is there at both starts.
"""

import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.programs import run
from ..drivers.steps import CONTROL, finish, need, need_own_namespaces, within
from ..drivers.webhooks import Receiver, allow_webhooks

need_own_namespaces()
with Network() as net:
    *stores, relay = net.start(3, 1, edit=allow_webhooks)
    ann, bob, receiver = Person(relay, "ann"), Person(stores[0], "bob"), Receiver()
    room = bob.room("Garden", ann)
    ann.do("add_webhook", url=receiver.url)
    bob.do("send", room=room, text="@ann before")
    need(within(10, lambda: "@ann before" in receiver.texts()), "set-up: the webhook does not work")

    users, aside = relay.home / "users.db", relay.home / "users.db" if CONTROL else net.folder / "users.db"
    for source, target in ((users, aside), (aside, users)):
        relay.stop()
        source.rename(target)
        relay.start()
        ready(relay)
        time.sleep(2)
    run("user", "confirm", "--config", relay.config)

    need(ann.do("me")["account"] == ann.id, "set-up: the user has not got her account back")
    bob.do("send", room=room, text="@ann after")
    is_told = within(10, lambda: "@ann after" in receiver.texts())
    need(len(ann.messages(room)) == 2, "set-up: the user has not got her room back")
    left = len(ann.do("subscriptions")["subscriptions"])
    finish(
        is_told,
        f"the token, the account and the room work; {left} of 1 subscriptions is left, and a mention {'was' if is_told else 'was not'} notified",
    )
