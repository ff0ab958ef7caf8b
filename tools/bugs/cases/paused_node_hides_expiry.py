"""Stores keep messages for 20 s. Two readers follow a quiet topic through one relay, and Ada leaves with her cursor.
The relay is paused and cut off for 35 s, in which five messages are acknowledged and expire. As it wakes, still cut off,
Ada resumes there, gets the stream's first cursor, and goes on with that through another node. She must hear `expired`.

--control goes on with the cursor that she brought."""

import signal
import sys
import time

from ..drivers.network import Network
from ..drivers.node import Node
from ..drivers.steps import CONTROL, need


def first_cursor(node: Node, after: str | None = None) -> str | None:
    with node.open("GET", "/v1/topics/t/events", headers={"Last-Event-ID": after} if after else {}) as stream:
        # A node that refuses has given no cursor, which is a right answer too.
        return stream.readline().decode().removeprefix("id:").strip() if stream.status == 200 else after


with Network(("store", 'retention = "20s"'), ("impairment", 'blocked = "blocked"'), bootstraps=3) as net:
    *stores, relay, other = net.grow(*["20GB"] * 5, None, None)
    time.sleep(3)
    heard = relay.listen("t")
    need(other.publish("t", "read")[0] == 201, "set-up: a publish was refused")
    time.sleep(1)
    brought = first_cursor(relay)
    need(brought and heard, "set-up: the stream did not start")
    (relay.home / "blocked").write_text("".join(f"{it.address}\n" for it in [*stores, other]))
    time.sleep(0.2)
    relay.child.send_signal(signal.SIGSTOP)
    need(all(other.publish("t", f"unread {n}")[0] == 201 for n in range(5)), "set-up: a publish was refused")
    time.sleep(35)
    relay.child.send_signal(signal.SIGCONT)
    given = first_cursor(relay, brought)
    status, page = other.page("t", after=brought if CONTROL else given)
    need(status == 200 and not page["messages"], f"set-up: the page was {status} {page}")
    print(
        f"5 acknowledged messages expired unread, and the page says complete={page['complete']} expired={page['expired']}"
    )
    sys.exit(not page["expired"])
