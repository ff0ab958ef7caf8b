"""After a reboot, a node admits no user while three keepers of its revocations are down, even for what needs no store.

--control: the stores stay up.
"""

import shutil

from founded import network
from harness import need, within
from leads_net import CONTROL, Person, finish, start

with network() as net:
    *stores, relay = start(net, 5, 1)
    ada = Person(relay, "ada")
    relay.stop()
    for store in [] if CONTROL else stores[2:]:
        store.kill()
    # In another folder the node has no note in memory, as after a reboot.
    relay.home = shutil.move(relay.home, net.folder / "rebooted")
    relay.config = str(relay.home / "node.toml")
    relay.start()
    need(within(30, lambda: relay.call("GET", "/v1/health")[0]), "set-up: the node did not start")
    is_admitted = within(30, lambda: ada.ask("me")[0] == 200)
    finish(is_admitted, f"after the reboot, a user's call gets {ada.ask('me')[1].get('message', 'its answer')}")
