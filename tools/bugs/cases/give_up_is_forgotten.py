"""`give-up` on a replacement that has just started says that it worked, and the network goes on waiting for that store.

Of three stores two are lost with their keys. As the manual says, the operators join two new ones, give the first dead store up on one store
(a new one, three seconds after its start), and the second on two stores of different operators. Each command prints "Its fellows no longer
wait for it". A minute later all three still wait for the first, and its messages have one copy.

--control waits 25 s, and not 3, before the same commands.
"""

import sys
import time

from operator_rooms import need, stores, verdict
from ops import network, say, within

with network() as net:
    a, *dead = stores(net)
    time.sleep(4)
    need(set(net.fill(100)) == {201}, "publishes were refused")
    for it in dead:
        it.kill()
    time.sleep(1)
    new = [net.join(f"{it}2", it.name).start() for it in dead]
    time.sleep(25 if "--control" in sys.argv else 3)
    for lost, on in [(dead[0], new[1]), (dead[1], a), (dead[1], new[0])]:
        need(within(20, lambda: on.cli("give-up", lost.id[:8]).returncode == 0, 0.5), "give-up was refused")
    is_excused = lambda: dead[0].id in new[1].status()["store"]["replica"]["excused"]
    say("the new store counts the first as given up:", is_excused())
    serves = net.all_ready(60)
    verdict(
        not serves,
        "all are ready"
        if serves
        else f"after a minute it counts as given up: {is_excused()}; health: {str(a.health())[:90]}",
    )
