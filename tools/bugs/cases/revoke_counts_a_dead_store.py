"""`revoke` counts a store that has long been silent among the three that must remain, and so stops all publishes.

Four stores, of which one has died. All is served. The founder revokes another, through a store that is well connected and lists the dead one as
missing. The command succeeds, and cannot be taken back. Every publish is now refused, and a new store does not end that, since a group
of three needs all its stores in order to change. `leave` waits in the same state.

--control gives the dead store up first, and the revocation is then refused.
"""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    a, b, c, d = net.stores(4)
    time.sleep(4)
    assume(set(net.fill(100)) == {201}, "publishes were refused")
    d.crash()
    time.sleep(20)
    if CONTROL:
        assume(a.cli("give-up", d.id).returncode == 0, "give-up failed")
        assume(within(40, lambda: a.status()["stores"] == 3) and net.all_ready(), "it was not voted out")
    assume(set(net.fill(16)) == {201}, "publishes were refused before the command")
    done = a.cli("revoke", "b", "--from", "founder.json")
    say((done.stdout + done.stderr).strip())
    net.add_store("e", wait=0)
    time.sleep(30)
    answers = net.fill(16)
    say("health:", a.health())
    finish(
        answers[201] >= 16,
        f"30 s after `revoke` and the start of a new store, {answers[201]} of 16 publishes are taken",
    )
