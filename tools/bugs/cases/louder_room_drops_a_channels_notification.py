"""Raising a community's level drops a notification that was due by a channel's own level.

Ada hears all of #alerts, and mentions elsewhere. Her webhook is down when a message comes there. She raises the whole
community to `all`. The webhook comes back, and that message never notifies.

notifications.md: a failed request is tried again, and only what came while it was quieter stays quiet.
The cause is `was_silent` in crates/chat/src/notifications/cutoffs.rs, which applies the room's cutoff to every channel.

--control: she leaves the level alone.
"""

from ..drivers.network import Network
from ..drivers.people import Person, shared_room
from ..drivers.steps import CONTROL, assume, finish, within
from ..drivers.webhooks import allow_webhooks, collect_tries

with Network() as net:
    home, _, _, relay = net.start(3, 1, edit=allow_webhooks)
    ada, bob, status = Person(relay, "ada"), Person(home, "bob"), [503]
    room = shared_room(bob, ada)
    bob.do("add_channel", room=room, name="alerts")
    assume(within(20, lambda: ada.ask("notify", room=room, channel="alerts", level="all")[0] == 200), "no channel")
    url, tries = collect_tries(lambda: (status[0], {}))
    ada.do("add_webhook", url=url)
    bob.do("send", room=room, channel="alerts", text="fire")
    assume(within(20, lambda: tries), "it was not tried")
    if not CONTROL:
        ada.do("notify", room=room, level="all")
    status[0] = 200
    bob.do("send", room=room, channel="alerts", text="later")

    def delivered() -> list[str]:
        return [text for _, answer, text in tries if answer == 200]

    assume(within(60, lambda: "later" in delivered()), "the webhook was not tried again")
    finish("fire" in delivered(), f"the webhook got {delivered()}")
