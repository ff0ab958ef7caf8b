"""A revocation that a sibling has acknowledged must hold on the others, though two removals cross.

x, y and z are siblings. y is asked to remove x, and its machine pauses for half a second. Meanwhile x removes z, and revokes Eve.
All three calls succeed, and none warns. y is healthy and goes on admitting Eve for good, and it lists z again. No remedy is named
there. x admits nobody, as befits a node that was removed.

With --same, both remove z. Both then admit nobody, and the health of each says to run `user confirm`. Once that is done, both are
healthy and list each other, but have two secrets: Eve is revoked on x with no warning, and stays on y.

Promises: P214 (an acknowledged revocation holds on all within 60 s), P218.
Cause: `follow_handover` (users/src/log/replica.rs) suspects a rival handover only if that leaves this node out, and
`take_unjudged` only if its maker is still listed. So y forgets that x has written under a secret which y lacks, though y is an heir
of it. With --same, `confirm` accepts the sibling's other secret, and `on_message` passes over all that is sealed with it.

--control lets y go on only after it has read x's removal."""

import os
import signal
import sys
import time

from ..drivers.api import Answer
from ..drivers.node import Node
from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.siblings import make_siblings, must, relay, through
from ..drivers.steps import CONTROL, assume, background, finish, say, within

IS_SAME = "--same" in sys.argv


def revoke(node: Node) -> None:
    done = node.cli("user", "revoke", "eve")
    assume(done.returncode == 0 and not done.stderr, f"user revoke: {done.stderr}")


def remove_through_y() -> None:
    answers.append(y.call("DELETE", f"/v1/siblings/{(z if IS_SAME else x).id}", timeout=30))


with OperatedNetwork() as net:
    net.stores()
    x, y, z = relay(net, "x"), relay(net, "y", rtt="1s"), relay(net, "z")
    make_siblings(x, y, z)
    eve = through(y, Person(x, "eve"))
    eve.do("me")
    time.sleep(5)
    answers: list[Answer] = []
    call = background(time.sleep, 0) if CONTROL else background(remove_through_y)
    time.sleep(0.2)
    os.kill(y.pid, signal.SIGSTOP)
    must(x, "sibling", "remove", z.id)
    if not IS_SAME:
        revoke(x)
    os.kill(y.pid, signal.SIGCONT)
    call.join()
    if CONTROL:
        remove_through_y()
    time.sleep(5)
    say("y's removal:", answers, "health:", x.health(), y.health())
    if IS_SAME:
        for node in (x, y):
            if "user confirm" in node.health()[1].get("warning", ""):
                must(node, "user", "confirm")
        time.sleep(3)
        # Only one can be confirmed, and the other is told to run `sibling add`.
        stays, other = (x, y) if through(x, eve).ask("me")[0] == 200 else (y, x)
        eve = through(other, eve)
        revoke(stays)
    has_ended = within(65, lambda: eve.publish("news", "hello")[0] in (401, 503), 1)
    finish(
        has_ended, f"a minute later the revoked token gets {eve.publish('news', 'hello')[0]}: {x.health()} {y.health()}"
    )
