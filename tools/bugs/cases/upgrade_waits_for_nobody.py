"""After an upgrade from a06651c or 4ed7657, every store waits for good for the store `ffffffff`, which does not exist.

On the earlier release ($LEDGERPOST_OLD) an operator is revoked, and a new store joins. While that is still catching up, all nodes are
stopped cleanly, upgraded and started, the revoked one too, as the changelog says. Every store that ever was is running, and yet none is ready.

--away needs no haste: one store is off during the revocation and the join, 15 s pass, and it comes back at the upgrade.
--control lets the new store become ready before the upgrade.
"""

import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from ..drivers.backups import confirm
from ..drivers.operators import OperatedNetwork
from ..drivers.programs import BINARY, old_release
from ..drivers.steps import CONTROL, assume, finish, say, within

AWAY = "--away" in sys.argv
assume("LEDGERPOST_OLD" in os.environ, "set LEDGERPOST_OLD to a build of a06651c or 4ed7657")

with OperatedNetwork(old_release()) as net:
    stores = []
    for name in "abcdefg":
        stores.append(net.node(name, "20GB"))
        time.sleep(0.7)
    assume(net.all_ready(60), "the earlier release did not become ready")
    time.sleep(2)
    assume(net.fill(300) == {201: 300}, "the earlier release refused publishes")
    if AWAY and not CONTROL:
        stores[2].stop()
    assume(stores[0].cli("revoke", "g", "--from", "founder.json").returncode == 0, "revoke failed")
    time.sleep(10)
    stores[-1] = new = net.node("new", "20GB")
    assume(within(10, lambda: new.status().get("links")), "the new store did not link")
    time.sleep(15 if AWAY else 1.2)
    if CONTROL:
        assume(within(30, lambda: all(it.ready() for it in stores)), "the new store did not become ready")
        time.sleep(5)

    for it in net.nodes:
        it.stop()
        it.program = BINARY
    for it in net.nodes:
        it.start()
    within(60, lambda: all(it.ready() for it in stores))
    waiting = [it for it in stores if not it.ready()]
    confirm(stores[0])
    with ThreadPoolExecutor(32) as pool:
        pages = collections.Counter(pool.map(lambda n: stores[0].page(f"t{n}")[0], range(32)))
        publishes = collections.Counter(pool.map(lambda n: stores[0].publish(f"t{n}", "hello")[0], range(32)))
    if waiting:
        say(waiting[0].health())
        for it in waiting:
            it.cli("give-up", "ffffffff")
        say("after `give-up ffffffff` on each, all are ready:", within(20, lambda: all(it.ready() for it in stores)))
    finish(
        not waiting,
        f"after the upgrade, with every node running, {len(waiting)} of {len(stores)} stores are not ready; of 32 topics, {32 - pages[200]} refuse pages and {32 - publishes[201]} publishes",
    )
