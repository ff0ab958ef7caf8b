"""In a quiet network, `revoke` still counts a dead store among the three that must remain, and so stops all publishes.

Four stores and a relay. One store dies while nobody publishes. 5 s later the founder revokes another, through the relay, or with
--store through a store. The command succeeds, and cannot be taken back. Every publish is now refused, and a new store does not end that.

--control publishes after the death, so that the node notices it and refuses.
"""

import sys
import time

from operator_rooms import need, node, stores, verdict
from ops import network, say, within

with network() as net:
    a, b, c, d = stores(net, 4)
    relay = node(net, "relay")
    asked = a if "--store" in sys.argv else relay
    need(within(30, relay.ready), "the relay is not ready")
    time.sleep(4)
    need(set(net.fill(100)) == {201}, "publishes were refused")
    time.sleep(30)
    d.kill()
    if "--control" in sys.argv:
        need({net.write(asked, f"t{n}") for n in range(16)} == {201}, "publishes were refused before the command")
    time.sleep(5)
    done = asked.cli("revoke", "b", "--from", "founder.json")
    say((done.stdout + done.stderr).strip())
    net.add("e", wait=0)
    time.sleep(30)
    answers = net.fill(16)
    say("health:", a.health())
    verdict(
        answers[201] < 16, f"30 s after `revoke` and the start of a new store, {answers[201]} of 16 publishes are taken"
    )
