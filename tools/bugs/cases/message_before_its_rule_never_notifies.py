"""Each message that the level asks for notifies (notifications.md).

The readers' node is cut off for 5 s. Meanwhile, in several communities, a moderator approves Cat, ends her timeout, promotes
her or adds a channel. Once that is acknowledged, Cat mentions that community's Bob. After the heal each has an unread
mention, and some of their webhooks never hear of it.
It also happens with no fault, to about one in forty of such messages.
Cause: the message can come before the change, and so looks folded, or its `@room` void. `next_message` in
crates/chat/src/notifications/choice.rs moves the cursor past it. Only one that would notify waits for a read of the
log (`awaits_room` in schedule.rs). With --control the changes are made 3 s before the cut.
"""

import time

from ..drivers.network import Network
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, each, finish, within
from ..drivers.webhooks import Receiver, allow_webhooks

CHANGES = ["approve", "time_out", "set_role", "add_channel"] * 6

with Network() as net:
    *_, here, there = net.start(3, 2, edit=allow_webhooks, rtt="40ms")
    ada, cat = (Person(here, name, rate=UNLIMITED) for name in ("ada", "cat"))
    receiver = Receiver()
    readers = [Person(there, f"bob{number}", rate=UNLIMITED) for number in range(len(CHANGES))]

    def found(bob: Person, change: str) -> tuple[str, str]:
        bob.do("rename", name="bob")
        bob.do("add_webhook", url=receiver.url)
        room: str = ada.do("create_community", name=change)["room"]
        link = ada.do("link", room=room)["link"]
        bob.do("join", link=link)
        if change == "approve":
            ada.do("set_rules", room=room, entry="approval")
        cat.do("join", link=link)
        if change == "time_out":
            ada.do("time_out", room=room, who=cat.id, duration="1h")
        return room, change

    def allow(room: str, change: str) -> None:
        fields: dict[str, dict[str, object]] = {
            "approve": {"who": [cat.id]},
            "time_out": {"who": cat.id, "duration": "0s"},
            "set_role": {"who": cat.id, "role": "moderator"},
            "add_channel": {"name": "new"},
        }
        ada.do(change, room=room, **fields[change])

    def mention(room: str, change: str) -> None:
        text = "@room hello" if change == "set_role" else "@bob hello"
        cat.do("send", room=room, text=text, channel="new" if change == "add_channel" else "general")

    def silent() -> list[str]:
        told = {data["room"] for _, data in receiver.got}
        return sorted(change for room, change in rooms if room not in told)

    rooms = each(lambda it: found(*it), zip(readers, CHANGES, strict=True))
    if CONTROL:
        each(lambda it: allow(*it), rooms)
    time.sleep(3)
    net.cut([there])
    if not CONTROL:
        each(lambda it: allow(*it), rooms)
    each(lambda it: mention(*it), rooms)
    time.sleep(5)
    net.heal()
    assume(within(40, lambda: all(it.do("me")["rooms"][0]["mentions"] for it in readers)), "no mentions came")
    within(40, lambda: not silent())
    lost = silent()
finish(not lost, f"{len(lost)} of {len(rooms)} unread mentions never notified, after {sorted(set(lost))}")
