"""After a reboot, a node admits no user while three keepers of its revocations are down, even for what needs no store.

--control: the stores stay up.
"""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    *stores, relay = net.start(5, 1)
    ada = Person(relay, "ada")
    relay.stop()
    for store in [] if CONTROL else stores[2:]:
        store.kill()
    # In another folder the node has no note in memory, as after a reboot.
    relay.home = relay.home.rename(net.folder / "rebooted")
    relay.config = relay.home / "node.toml"
    relay.start()
    need(within(30, lambda: relay.call("GET", "/v1/health")[0]), "set-up: the node did not start")
    is_admitted = within(30, lambda: ada.ask("me")[0] == 200)
    finish(is_admitted, f"after the reboot, a user's call gets {ada.ask('me')[1].get('message', 'its answer')}")
