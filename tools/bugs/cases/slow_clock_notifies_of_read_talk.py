"""What has been read does not notify, nor does the history of a room that is read anew (notifications.md).

The clock of Bob's node is 30 s slow. He has read Ada's direct messages, leaves, and opens the talk again. His webhook is
told of all that are dated after his node's present, a second time.
With --control the clock is right.
"""

from ..drivers.clocks import Clock
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish, slept, within
from ..drivers.webhooks import Receiver, allow_webhooks

with Network() as net:
    store, *_ = net.start(3)
    clock = Clock(net.folder)
    clock.set(0 if CONTROL else -30)
    ready(relay := net.launch("relay", env=clock.env, edit=allow_webhooks))
    ada, bob, hook = Person(store, "ada"), Person(relay, "bob"), Receiver()
    bob.do("add_webhook", url=hook.url)
    bob.accept(room := ada.do("direct", who=bob.id)["room"])
    ada.do("send", room=room, text="old")
    assume(within(20, lambda: "old" in hook.texts()), "the message did not notify")
    bob.do("mark_read", room=room)
    bob.do("leave", room=room)
    # Nothing shows when the node has dropped the room.
    slept(3)
    bob.do("direct", who=ada.id)
    assume(bob.texts(room) == ["old"], "the talk was not read again")
    ada.do("send", room=room, text="new")
    assume(within(20, lambda: "new" in hook.texts()), "the new message did not notify")
    count = hook.texts().count("old")
finish(count == 1, f"the message that he had read has notified {count} times")
