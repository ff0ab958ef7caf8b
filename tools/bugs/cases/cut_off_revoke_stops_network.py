"""`revoke` through a node that is cut off leaves two stores, and the whole network stops until somebody adds one.

Four stores. The founder's relay is cut off, and meanwhile one store leaves in good order. The founder revokes another through that relay.
It has no link, and its health says so, but it counts the stores that it last knew, and the command says "Its nodes are strangers now".
When the partition heals, the revocation spreads. Every page and publish is refused, and a revocation cannot be taken back.

--control heals the partition before the command, which is then refused.
"""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    a, b, c, d = net.stores(4)
    relay = net.node("relay", more='[impairment]\nblocked = "cut"')
    assume(within(30, lambda: relay.ready() and relay.status()["stores"] == 4), "the relay does not know four stores")
    assume(set(net.fill(100)) == {201}, "publishes were refused")
    cut = relay.home / "cut"
    cut.write_text("".join(f"{it.address}\n" for it in (a, b, c, d)))
    assume(within(30, lambda: not relay.ready()), "the relay is not cut off")
    assume(d.cli("leave").returncode == 0, "the leave failed")
    d.stop()
    if CONTROL:
        cut.unlink()
        assume(within(30, lambda: relay.status()["stores"] == 3), "the relay did not hear of the leave")
    done = relay.cli("revoke", "c", "--from", "founder.json")
    say("revoke:", done.returncode, (done.stdout + done.stderr).strip())
    cut.unlink(missing_ok=True)
    time.sleep(25)
    say("health:", a.health())
    refused = sum(net.read([a])[1].values())
    finish(
        refused <= 0,
        f"{a.status()['stores']} stores are listed, and {refused} of 32 pages are refused 25 s after the partition",
    )
