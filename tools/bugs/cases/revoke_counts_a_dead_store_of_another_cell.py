"""In a network of two cells, `revoke` counts dead stores that its node has no link to, and so stops all publishes.

36 stores, of which 33 are below one invitation. One of the other three has been dead for 15 s. The founder revokes that
invitation, through one node after another until one agrees. Two running stores are left, and a new store does not help.

--control has 30 stores, and so one cell.
"""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

COUNT = 30 if CONTROL else 36
with OperatedNetwork() as net:
    a, b, c = net.stores()
    net.invite("big", "--operators", COUNT, "--nodes", COUNT)
    for number in range(COUNT - 3):
        net.invite(f"o{number}", "--nodes", 1, by="big")
        net.add_store(f"o{number}", wait=4)
    assume(within(200, lambda: a.status().get("stores") == COUNT) and net.all_ready(90), "not all stores joined")
    time.sleep(10)
    c.crash()
    net.fill(100)
    time.sleep(15)
    assume(set(net.fill(16)) == {201}, "publishes were refused before the command")
    for asked in net.up():
        done = asked.cli("revoke", "big", "--from", "founder.json")
        if done.returncode == 0:
            break
    say(asked, (done.stdout + done.stderr).strip())
    net.add_store("z", wait=0)
    time.sleep(30)
    taken = sum(net.write(a, f"t{n}") == 201 for n in range(4))
    say("health:", a.health())
    finish(taken >= 4, f"30 s after `revoke` and the start of a new store, {taken} of 4 publishes are taken")
