"""`Retry-After` must lengthen the pause before a notification's next try (notifications.md, Retries and limits).

The receiver answers 429, and names the time 60 s from now as a date, which HTTP allows. With `--control` it names the seconds.
"""

import sys
import time
from email.utils import formatdate

from ..drivers.cluster import cluster
from ..drivers.people import ONCE, User
from ..drivers.steps import CONTROL, need, within
from ..drivers.webhooks import collect_tries

with cluster(
    '--nodes 3 --stores 3 --set ledger.allowances=false --set api.notifications.allowed_networks=["127.0.0.1/32"]'
) as net:
    ada, bob = User(net.nodes[0], "ada", pace=ONCE), User(net.nodes[1], "bob", pace=ONCE)
    room = ada.do("create", name="Garden")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    url, tries = collect_tries(
        lambda: (429, {"Retry-After": "60" if CONTROL else formatdate(time.time() + 60, usegmt=True)})
    )
    bob.do("add_webhook", url=url)
    ada.do("send", room=room, text="@bob hello")
    need(within(10, lambda: tries), "set-up: no notification came")
    time.sleep(25)
early = [round(it[0] - tries[0][0]) for it in tries[1:]]
print(f"{len(early)} tries came within the 60 s that were asked for, at {early} s")
sys.exit(len(early) > 0)
