"""If all clocks are put back after a room's send has lost its answer, its retry must not wait for them to catch up.

--control: the clocks stay an hour ahead.
"""

import time

from founded import network
from leads_net import CONTROL, Person, finish, start
from suspects_drivers import Clock

with network() as net:
    clock = Clock(net.folder)
    *_, home = start(net, 3, 1, env=clock.env)
    ada = Person(home, "ada")
    room = ada.room("Garden", kind="public")
    clock.set(3600)
    time.sleep(1)
    ada.do("send", room=room, text="retried", key="k")
    clock.set(3600 if CONTROL else 0)
    status, _ = ada.insist("send", room=room, text="retried", key="k")
    finish(status == 200, f"the retry gets {status}")
