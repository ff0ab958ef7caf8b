"""A message to one who has left a direct room sends a new request (rooms.md, Kinds and roles).

Ada's node is paused for 10 s, in which Bob's leave is acknowledged. Ada writes as her node wakes. Her message is
acknowledged, and Bob gets no request, then or once her node knows that he has left. So he never hears of the message.
Cause: a direct room's send waits for no read of the log (`is_read_for` in crates/rooms/src/driver/jobs.rs), and only
a send asks (`request_talk` in driver/plan/invitations.rs). With --control her node is not paused.
"""

import os
import signal
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, each, finish, within

PAIRS = 6

with cluster("--nodes 5 --stores 3 --rtt-ms 40") as net:
    here, there = net.relays

    def meet(number: int) -> tuple[Person, Person, str]:
        ada, bob = Person(here, f"ada{number}", rate=UNLIMITED), Person(there, f"bob{number}", rate=UNLIMITED)
        room: str = ada.do("direct", who=bob.id)["room"]
        bob.accept(room)
        assume(within(10, lambda: not ada.counts(room)["peer_absent"]), "Ada did not see Bob come")
        return ada, bob, room

    pairs = each(meet, range(PAIRS))
    if not CONTROL:
        os.kill(here.pid, signal.SIGSTOP)
    for _, bob, room in pairs:
        bob.do("leave", room=room)
    time.sleep(10)
    os.kill(here.pid, signal.SIGCONT)
    each(lambda it: it[0].do("send", room=it[2], text="are you there?"), pairs)

    def unasked() -> int:
        return sum(not bob.do("me")["invitations"] for _, bob, _ in pairs)

    within(40, lambda: not unasked(), 1)
    assume(all(ada.counts(room)["peer_absent"] for ada, _, room in pairs), "Ada's node did not hear of the leaves")
    count = unasked()
finish(not count, f"{count} of {PAIRS} acknowledged messages to one who had left sent no request")
