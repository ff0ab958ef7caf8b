"""`revoke` counts a store that has long been silent among the three that must remain, and so stops all publishes.

Four stores, of which one has died. All is served. The founder revokes another, through a store that is well connected and lists the dead one as
missing. The command succeeds, and cannot be taken back. Every publish is now refused, and a new store does not end that, since a group
of three needs all its stores in order to change. `leave` waits in the same state.

--control gives the dead store up first, and the revocation is then refused.
"""

import sys
import time

from operator_rooms import need, stores, verdict
from ops import network, say, within

with network() as net:
    a, b, c, d = stores(net, 4)
    time.sleep(4)
    need(set(net.fill(100)) == {201}, "publishes were refused")
    d.kill()
    time.sleep(20)
    if "--control" in sys.argv:
        need(a.cli("give-up", d.id).returncode == 0, "give-up failed")
        need(within(40, lambda: a.status()["stores"] == 3) and net.all_ready(), "it was not voted out")
    need(set(net.fill(16)) == {201}, "publishes were refused before the command")
    done = a.cli("revoke", "b", "--from", "founder.json")
    say((done.stdout + done.stderr).strip())
    net.add("e", wait=0)
    time.sleep(30)
    answers = net.fill(16)
    say("health:", a.health())
    verdict(
        answers[201] < 16, f"30 s after `revoke` and the start of a new store, {answers[201]} of 16 publishes are taken"
    )
