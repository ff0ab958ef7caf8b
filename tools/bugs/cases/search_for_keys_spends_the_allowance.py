"""After a node has lost its data folder, one small publish with a key uses up its operator's allowance of history.

1. The budgets let a member with no store read 8 MB from each keeper in six days, as at the full size (docs/fairness.md).
   A store publishes 40 MB in a topic.
2. A relay whose operator has no store comes back with an empty data folder. It has never written in that topic.
3. A user publishes one word there with a new key, and retries as the manual says. The node reads the topic's last ten
   minutes for her, from the start again after each refusal.
4. Her publish is never taken, and another user's page of another topic is refused as `over_quota`.

Promise: no one user spends the node's allowance (P102), an honest node is not throttled (P14), and in calm honest requests
are served (P46).
Cause: `read_sent` (crates/sessions/src/lost_keys.rs) reads whole pages with no bound, and in no user's share.

--restart restarts the relay afterwards. It cannot read its users' log, and refuses every token.
--control keeps the data folder.
"""

import shutil
import sys
import time

from ..drivers.network import Network
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, each, finish, say, within

with Network(("ledger", 'monthly_traffic = "4GB"')) as net:
    *stores, relay = net.start(5, 1, size="20GB", irc=False)
    ada, bob = User(relay, "ada"), User(relay, "bob")
    assume(within(30, lambda: bob.publish("other", "hello")[0] == 201), "the first publish was refused")
    statuses = each(lambda n: stores[0].publish("busy", f"{n}".ljust(20_000))[0], range(2000), threads=4)
    assume(statuses.count(201) > 1900, "the topic was not filled")
    relay.crash()
    if not CONTROL:
        shutil.rmtree(relay.data)
    assume(within(40, relay.start().ready), "the relay did not come back")
    assume(within(30, lambda: bob.page("other")[0] == 200), "no page")

    def publish() -> bool:
        status, answer = ada.publish("busy", "hello", "new")
        say(status, answer.get("message"))
        return status == 201

    is_taken = within(45, publish, step=3)
    if "--restart" in sys.argv:
        relay.stop()
        relay.start()
    time.sleep(30)
    status, answer = bob.page("other")
    figure = f"her publish was {'taken' if is_taken else 'refused for 45 s'}; another's page then gets {status}"
    finish(is_taken and status == 200, f"{figure} {answer.get('error', '')}")
