"""What the commands advise after `sibling remove` must work.

x removes y, its only sibling, and prints "Replace your copy: ledgerpost sibling secret FILE". That command fails, since x is no
longer listed either. On y, `doctor` advises `user confirm`, which is refused. y admits nobody, and its health is 200.

Promises: P218 (the documented steps), P182, P58 (health is 200 only while the node can serve).
Cause: ledgerpost/src/operator/sibling.rs prints one text for all removals. `users` in operator/doctor/running.rs has one remedy for
every doubt. `Progress::not_ready` (users/src/users/network.rs) counts only `Doubt::Unread`.

--control removes nobody."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.siblings import make_siblings, must, relay, through
from ..drivers.steps import CONTROL, finish

with OperatedNetwork() as net:
    net.stores()
    x, y = (relay(net, name) for name in "xy")
    ada = Person(x, "ada")
    make_siblings(x, y)
    said = "sibling secret FILE" if CONTROL else must(x, "sibling", "remove", y.id)
    time.sleep(3)
    faults = {
        "sibling secret fails": said.endswith("secret FILE") and x.cli("sibling", "secret", "new.secret").returncode,
        "doctor's remedy fails": "user confirm" in y.cli("doctor").stdout and y.cli("user", "confirm").returncode,
        "healthy, and admits nobody": y.ready() and through(y, ada).ask("me")[0] == 503,
    }
    found = [name for name, holds in faults.items() if holds]
    finish(not found, f"after the removal: {found}")
