"""A request for direct messages that was declined stays so ("its repeat must stay declined", `request_talk`).

Ada asks Bob for direct messages, and he declines. Her further messages send no new request, until her node restarts.
Her next one then puts a new request before him, and notifies his webhook.
With --control her node stays up.
"""

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish, within
from ..drivers.webhooks import Receiver, allow_webhooks

with Network() as net:
    store, *_, relay = net.start(3, 1, edit=allow_webhooks)
    ada, bob, hook = Person(relay, "ada"), Person(store, "bob"), Receiver()
    bob.do("add_webhook", url=hook.url)
    room = ada.do("direct", who=bob.id)["room"]
    assume(within(20, lambda: hook.got), "the request did not notify")
    bob.do("decline", invitation=bob.invitation(room))
    if not CONTROL:
        relay.stop()
        ready(relay.start())
    ada.do("send", room=room, text="hello?")
    within(6, lambda: len(hook.got) > 1)
    count = len(bob.do("me")["invitations"])
finish(count == 0, f"after declining he has {count} requests, and {len(hook.got) - 1} more notifications")
