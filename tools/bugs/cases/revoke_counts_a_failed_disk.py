"""`revoke` counts a store whose disk has failed among the three that must remain, and so stops all publishes.

Four stores. One's writes and syncs fail, and its health has said so for 10 s. All is served. The founder revokes another store.
The failed one answers the roll call that it stays, so the command succeeds, and cannot be taken back.

--control stops the failed store first, and the revocation is then refused.
"""

import time

from ..drivers.disks import SYNCS, WRITES, Disk
from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    a, b, c, d = net.stores(4)
    disk = Disk(net)
    d.stop()
    d.start(disk.env)
    assume(net.all_ready(), "the store did not come back")
    time.sleep(4)
    disk.fail(WRITES | SYNCS, d.data)
    net.fill(100)
    assume(within(30, lambda: not d.ready()), "the store did not notice")
    time.sleep(10)
    say("the failed store:", d.health())
    if CONTROL:
        d.crash()
    assume({net.write(a, f"t{n}") for n in range(16)} == {201}, "publishes were refused before the command")
    done = a.cli("revoke", "b", "--from", "founder.json")
    say((done.stdout + done.stderr).strip())
    time.sleep(20)
    answers = net.fill(16)
    say("health:", a.health())
    finish(answers[201] >= 16, f"20 s after `revoke`, {answers[201]} of 16 publishes are taken")
