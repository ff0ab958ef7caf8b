"""Stores that refuse reads since their manifests are missing must serve once those are put back, as health says.

No message was ever lost. Health goes on saying "Put its files back", or `give-up`.
With --control each store is restarted afterwards, which neither health nor the manual asks for.
"""

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    everyone = net.stores()
    assume(net.fill(50, topics=4) == {201: 50}, "publishes were refused")
    for store in everyone:
        store.stop()
    moved = {
        it: it.rename(store.home / it.name) for store in everyone for it in list(store.data.glob("log/*.manifest"))
    }
    for store in everyone:
        store.start()
    within(20, lambda: all("refusing reads" in str(it.health()) for it in everyone))
    for place, file in moved.items():
        file.rename(place)
    for store in everyone * (CONTROL):
        store.stop()
        store.start()
    net.all_ready(40)
    unready = sum(not it.ready() for it in everyone)
    finish(not unready, f"{unready} of 3 stores refuse reads with all their files back")
