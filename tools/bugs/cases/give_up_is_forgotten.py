"""`give-up` on a replacement that has just started says that it worked, and the network goes on waiting for that store.

Of three stores two are lost with their keys. As the manual says, the operators join two new ones, give the first dead store up on one store
(a new one, three seconds after its start), and the second on two stores of different operators. Each command prints "Its fellows no longer
wait for it". A minute later all three still wait for the first, and its messages have one copy.

--control waits 25 s, and not 3, before the same commands.
"""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    a, *dead = net.stores()
    time.sleep(4)
    assume(set(net.fill(100)) == {201}, "publishes were refused")
    for it in dead:
        it.crash()
    time.sleep(1)
    new = [net.join(f"{it}2", it.name).start() for it in dead]
    time.sleep(25 if CONTROL else 3)
    for lost, on in [(dead[0], new[1]), (dead[1], a), (dead[1], new[0])]:
        assume(within(20, lambda: on.cli("give-up", lost.id[:8]).returncode == 0, 0.5), "give-up was refused")

    def is_excused() -> bool:
        return dead[0].id in new[1].status()["store"]["replica"]["excused"]

    say("the new store counts the first as given up:", is_excused())
    serves = net.all_ready(60)
    finish(
        serves,
        "all are ready"
        if serves
        else f"after a minute it counts as given up: {is_excused()}; health: {str(a.health())[:90]}",
    )
