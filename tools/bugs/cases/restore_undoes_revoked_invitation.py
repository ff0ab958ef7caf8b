"""An invitation that `revoke` has ended must stay ended, whatever becomes of the node that it went through.

The founder revokes an operator through her own node, whose round trips take 200 ms. The command says "Revoked bob and all below it.
Its nodes are strangers now". She stops the node and restores its backup, as the manual says. Bob's store is a member as before,
for good, and nothing warns.

Promises: P61 (only members store, until revoked); operating.md: it "ends it and all its nodes for good".
Cause: `on_revoked` (mesh/src/core/gossip.rs) answers once the node's own disk has the record, and before any other node has fetched it.
Unlike a user's revocation, nothing waits for the network, and neither the command nor health says that it is owed.

--control leaves 3 s before the stop."""

import shutil
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.siblings import must, relay
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    first = net.stores()[0]
    bob, home = net.add_store("bob"), relay(net, "home", rtt="200ms")
    assume(within(20, lambda: home.status()["stores"] == 4), "her node does not know all stores")
    time.sleep(3)
    must(home, "backup", "monday")
    done = home.cli("revoke", "bob", "--from", "founder.json")
    assume(done.returncode == 0, f"revoke: {done.stderr}")
    time.sleep(3 * CONTROL)
    say(done.stdout.strip(), home.health())
    home.stop()
    shutil.move(home.home, net.folder / "home.old")
    shutil.copytree(net.folder / "monday", home.home)
    assume(within(30, home.start().ready), "her node did not come back")
    is_out = within(20, lambda: first.status()["stores"] == 3)
    finish(is_out, f"after the restore the network has {first.status()['stores']} stores; Bob's says {bob.health()}")
