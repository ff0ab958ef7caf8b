"""`undo` voids all that somebody did as a moderator, and a leave takes none of one's acknowledged messages.

Bob, a moderator, purges Cy's messages in a private room. She leaves. Ada, the owner, removes Bob with `undo`.
Cy's messages stay gone: her resignation listed only those that were shown just then. No fault.
With --control Cy leaves only after the `undo`.
"""

import time
from collections.abc import Callable

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    ada, bob, cy = map(Person, net.start(3), ("ada", "bob", "cy"))
    room = ada.room("Garden", bob, cy)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    sent = {cy.do("send", room=room, text=f"minutes, part {n}")["id"] for n in range(10)}
    bob.do("purge", room=room, who=cy.id)
    need(within(10, lambda: not cy.messages(room)), "set-up: the purge did not hold")
    steps: list[Callable[[], object]] = [
        lambda: cy.do("leave", room=room),
        lambda: ada.do("remove", room=room, who=bob.id, undo=True),
    ]
    for step in reversed(steps) if CONTROL else steps:
        step()
    time.sleep(6)
    lost = sent - {it["id"] for it in ada.messages(room)}
    finish(not lost, f"{len(lost)} of {len(sent)} acknowledged messages stay gone after their purge was undone")
