"""In a quiet network, `revoke` still counts a dead store among the three that must remain, and so stops all publishes.

Four stores and a relay. One store dies while nobody publishes. 5 s later the founder revokes another, through the relay, or with
--store through a store. The command succeeds, and cannot be taken back. Every publish is now refused, and a new store does not end that.

--control publishes after the death, so that the node notices it and refuses.
"""

import sys
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    a, b, c, d = net.stores(4)
    relay = net.node("relay")
    asked = a if "--store" in sys.argv else relay
    assume(within(30, relay.ready), "the relay is not ready")
    time.sleep(4)
    assume(set(net.fill(100)) == {201}, "publishes were refused")
    time.sleep(30)
    d.crash()
    if CONTROL:
        assume({net.write(asked, f"t{n}") for n in range(16)} == {201}, "publishes were refused before the command")
    time.sleep(5)
    done = asked.cli("revoke", "b", "--from", "founder.json")
    say((done.stdout + done.stderr).strip())
    net.add_store("e", wait=0)
    time.sleep(30)
    answers = net.fill(16)
    say("health:", a.health())
    finish(
        answers[201] >= 16,
        f"30 s after `revoke` and the start of a new store, {answers[201]} of 16 publishes are taken",
    )
