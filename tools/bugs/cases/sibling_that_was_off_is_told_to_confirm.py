"""A sibling that is restored from before its `sibling add` must ask for that again, even if it was off for long.

y is backed up, and joins x. Its disk fails, and it is restored only a retention later (20 s here). Its health asks for
`user confirm`, which succeeds. It is then healthy, x still lists it, and it calls every user's token unknown.

Promises: P212, P213, and the manual's "If it asks for `sibling add` instead, do that: confirming would leave the node deaf".
Cause: only the node itself repeats its farewell in the topics of its own key (`Replica::reminders`, users/src/log/replica.rs).
Its siblings do not know those topics, so the farewell expires while it is off.

--control: it runs until just before the restore."""

import shutil
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.siblings import listed, make_siblings, must, relay, through
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores(settings='retention = "20s"')
    x, y, backup = relay(net, "x"), relay(net, "y"), net.folder / "backup"
    must(y, "backup", backup)
    secret, ada = make_siblings(x, y), Person(x, "ada")
    through(y, ada).do("me")
    time.sleep(35 if CONTROL else 0)
    y.stop()
    time.sleep(0 if CONTROL else 35)
    shutil.rmtree(y.home)
    shutil.copytree(backup, y.home)
    assume(within(30, y.start().ready), "y did not come back")
    within(10, lambda: "warning" in y.health()[1])
    say("y's health:", advice := y.health()[1].get("warning", ""))
    if "sibling add" in advice:
        must(y, "sibling", "add", secret, "--url", y.api)
    elif "user confirm" in advice:
        must(y, "user", "confirm")
    status = through(y, ada).insist("me")[0]
    finish(
        status == 200,
        f"after health's remedy her token gets {status} on y, which says {y.health()}; x lists {listed(x)}",
    )
