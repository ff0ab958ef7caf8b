"""A write that raises anything but `Unconfirmed` has not taken effect (clients.md), and only `429` and `503` leave doubt (rooms.md).

A room's `send` that is on its way when its user is revoked gets `404`, "this node has no such account", and is shown to the
whole room. On the WebSocket it gets `unauthorized`, also when only a device's token ends. For topics the node says `503` here
(`end_after_publishes` in sessions/src/session.rs). For rooms, `run_jobs` in rooms/src/driver/jobs.rs ends a job that is
publishing with `NoAccount`, and `converse` in gateway/src/http/chat.rs drops the calls under way.
One store is paused for a second, to keep the message on its way. With --control the same is done to a topic's publish.
"""

import os
import signal
import sys
import time
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.programs import python_client
from ..drivers.steps import CONTROL, background, need

lp = python_client()
is_control = CONTROL

with cluster("--nodes 5 --stores 3") as net:
    near, far = net.relays
    ada, bob = User(near, "ada", pace=PATIENT), User(far, "bob", pace=PATIENT)
    room = shared_room(bob, ada)
    outcome: list[Any] = []
    ada.do("send", room=room, text="hello")

    def write() -> None:
        try:
            if is_control:
                lp.Client(near.api, ada.token).publish("garden", "on its way")
            else:
                lp.Rooms(near.api, ada.token).send(room, "on its way")
        except lp.LedgerpostError as error:
            outcome.append(error)

    os.kill(net.stores[0].pid, signal.SIGSTOP)
    try:
        writer = background(write)
        time.sleep(0.3)
        revoker = background(near.call, "DELETE", "/v1/users/ada")
        time.sleep(1.2)
    finally:
        os.kill(net.stores[0].pid, signal.SIGCONT)
    writer.join()
    revoker.join()
    need(outcome, "set-up: the write succeeded")
    time.sleep(6)
    page = bob.page("garden")[1] if is_control else bob.do("messages", room=room)
    is_shown = any(it["text"] == "on its way" for it in page["messages"])
    print(f"the write raised {outcome[0]!r}, and {'is' if is_shown else 'is not'} shown on another node")
    sys.exit(is_shown and not isinstance(outcome[0], lp.Unconfirmed))
