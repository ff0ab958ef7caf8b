"""A notification that failed must be retried (notifications.md, Retries and limits), also if its user then asks for more of them.

Bob's webhook answers 503 to a mention. He raises the room's level from `mentions` to `all`, and the webhook recovers.
With `--control` he leaves the level alone.
"""

import sys
import time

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
    status = 503
    url, tries = collect_tries(lambda: (status, {}))
    bob.do("add_webhook", url=url)
    ada.do("send", room=room, text="@bob first")
    need(within(10, lambda: len(tries) == 2), "set-up: the mention was not tried twice")
    if not CONTROL:
        bob.do("notify", room=room, level="all")
    status = 200
    ada.do("send", room=room, text="@bob second")
    need(within(30, lambda: tries[-1][1:] == (200, "@bob second")), "set-up: the webhook is not served again")
    time.sleep(2)
    unread = bob.do("me")["rooms"][0]["mentions"]
delivered = [text for _, status, text in tries if status == 200]
print(f"{len(delivered)} of {unread} unread mentions were delivered: {delivered}")
sys.exit(len(delivered) != 2)
