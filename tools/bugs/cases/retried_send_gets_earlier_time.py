"""A room's message is dated long before it was sent, if the node's clock is set back after a try that failed.

It goes back by 2 minutes, or with --far by 20. --control: the clock stays right.
"""

import sys
import time
from datetime import datetime

from ..drivers.clocks import Clock
from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, finish, need

with cluster("--nodes 4 --stores 3") as net:
    relay, clock = net.relays[0], Clock(net.folder)
    relay.restart(clock.env)
    ada = Person(relay, "ada", pace=BRISK, rate=UNLIMITED)
    room = ada.do("create", name="garden", kind="public")["room"]
    net.control("partition", relay)
    time.sleep(1)
    began = time.time()
    need(ada.ask("send", room=room, text="retried", key="k")[0] == 503, "set-up: the first try did not fail")
    clock.set(0 if CONTROL else -1200 if "--far" in sys.argv else -120)
    net.control("heal")
    sent = ada.do("send", room=room, text="retried", key="k")
    early = began - datetime.fromisoformat(sent["sent_at"]).timestamp()
    finish(early < 5, f"the retry is dated {early:.0f} s before the first try")
