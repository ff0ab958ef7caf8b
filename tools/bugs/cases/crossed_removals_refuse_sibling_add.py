"""The manual's remedy for two removals that have crossed must work on a sibling that only looked on.

x removes y while y removes z. w follows x's handover, and finds y's just before it changes over, as x does. So both ask for
`user confirm`. The manual says to run that on one, and to add the others again. `sibling add` on w then waits a minute and fails,
and w admits nobody until it is confirmed too.

Promise: P218 (the documented steps mend crossed removals).
Cause: `Replica::join` (users/src/log/replica.rs) resets the standing only if the key differs, so w stays suspect and cannot enlist.

--control confirms w too."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.siblings import make_siblings, must, relay, through
from ..drivers.steps import CONTROL, assume, background, finish, say, within

with OperatedNetwork() as net:
    net.stores()
    x, y = (relay(net, name, rtt="1s") for name in "xy")
    z, w = relay(net, "z"), relay(net, "w", rtt="400ms")
    make_siblings(x, y, z, w)
    ada = through(w, Person(x, "ada"))
    time.sleep(5)
    calls = [background(x.call, "DELETE", f"/v1/siblings/{y.id}")]
    time.sleep(0.4)
    calls.append(background(y.call, "DELETE", f"/v1/siblings/{z.id}"))
    for call in calls:
        call.join()
    asks = within(10, lambda: all("user confirm" in it.health()[1].get("warning", "") for it in (x, w)))
    say([it.health() for it in (x, y, z, w)])
    assume(asks, "the removals did not cross so")
    for node in (x, w) if CONTROL else (x,):
        must(node, "user", "confirm")
    secret = make_siblings(x, file="next.secret")
    added = w.cli("sibling", "add", secret, "--url", w.api)
    status = ada.ask("me")[0]
    finish(status == 200, f"`sibling add` exits with {added.returncode}, and her token gets {status} there")
