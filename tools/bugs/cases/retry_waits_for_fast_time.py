"""If all clocks are put back after a room's send has lost its answer, its retry must not wait for them to catch up.

--control: the clocks stay an hour ahead.
"""

import time

from ..drivers.clocks import Clock
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    clock = Clock(net.folder)
    *_, home = net.start(3, 1, env=clock.env)
    ada = Person(home, "ada")
    room = ada.room("Garden", kind="public")
    clock.set(3600)
    time.sleep(1)
    ada.do("send", room=room, text="retried", key="k")
    clock.set(3600 if CONTROL else 0)
    status = ada.insist("send", room=room, text="retried", key="k")[0]
    finish(status == 200, f"the retry gets {status}")
