"""What is from before a subscription does not notify it.

Bob's node is cut off while 10 messages with his name come. 10 s later he adds his first webhook, and the node is then healed.
If that was refused, he repeats it at once. None of the 10 may notify, and the next message must. With --control the node is not cut off.

With --level he has the webhook from the start, and turns the room's notifications on instead.
"""

import sys
import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within
from ..drivers.webhooks import collect_texts

hook, hooks = collect_texts()

with Network() as net:

    def allow(text: str) -> str:
        return text + '\n[api.notifications]\nallowed_networks = ["127.0.0.1/32"]\n'

    *_, here, there = net.start(3, 2, edit=allow)
    ada, bob = Person(here, "ada"), Person(there, "bob")
    room = ada.room("Garden", bob)
    bob.messages(room)
    call, fields = "add_webhook", {"url": hook}
    if "--level" in sys.argv:
        bob.do("notify", room=room, level="none")
        bob.do(call, **fields)
        call, fields = "notify", {"room": room, "level": "all"}
    if not CONTROL:
        net.cut([there])
    time.sleep(0.5)
    for _turn in range(10):
        ada.do("send", room=room, text="@bob old")
    time.sleep(10)
    status, answer = bob.ask(call, **fields)
    need(status == 200 or (status == 503 and not CONTROL), f"set-up: {call} got {status} {answer}")
    net.heal()
    if status != 200:
        bob.do(call, **fields)
    ada.do("send", room=room, text="@bob new")
    need(within(30, lambda: "@bob new" in hooks), "set-up: nothing notifies")
    time.sleep(2)
    count = hooks.count("@bob old")
    finish(not count, f"of 10 messages from before the subscription, {count} have notified")
