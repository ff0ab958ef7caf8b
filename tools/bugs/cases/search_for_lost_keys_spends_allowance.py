"""After a restore, one small keyed publish in a busy topic spends the operator's whole allowance, and all her users are refused.

Three stores give 10 GB a month each. Others have published 80 MB in a topic. A relay is backed up and restored as the manual says.
Its user Ada, whose quota for reading is 1 MB, publishes five bytes there with a key, and retries on 503. The node reads the topic's
last ten minutes to search for the key, in no user's quota. Bob, who has read nothing, then asks for a page of another topic.

--control restarts the relay with its own folder.

Promises: P102, P66, P254.
"""

import shutil
from collections import Counter

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.siblings import must, relay
from ..drivers.steps import CONTROL, assume, each, finish, say, within

with OperatedNetwork() as net:
    net.settings = (("ledger", 'monthly_traffic = "10GB"'),)
    stores = net.stores()
    home = relay(net, "home")
    ada, bob = User(home, "ada", quota={"read": 1_000_000}), User(home, "bob")
    assume(bob.publish("quiet", "hello")[0] == 201, "Bob cannot publish")
    sent = Counter(each(lambda n: net.write(stores[n % 3], "busy", 60_000), range(1400), threads=3))
    assume(sent[201] > 1300, f"the busy topic's publishes got {sent} {net.refused}")
    must(home, "backup", "monday")
    home.stop()
    if not CONTROL:
        home.home.rename(net.folder / "home.old")
        shutil.copytree(net.folder / "monday", home.home)
    assume(within(30, home.start().ready), "the relay did not come back")
    assume(within(10, lambda: bob.page("quiet")[0] == 200), "Bob cannot read")

    hers: Counter[tuple[int, str]] = Counter()
    his: Counter[tuple[int, str]] = Counter()

    def both_try() -> bool:
        if not any(status == 201 for status, _ in hers):
            status, answer = ada.publish("busy", "hello", key="one")
            hers[status, answer.get("message", "")] += 1
        status, answer = bob.page("quiet")
        his[status, answer.get("error", "")] += 1
        return his[429, "over_quota"] > 3

    within(40, both_try, 1)
    say("Ada:", dict(hers))
    say(home.cli("user", "list").stdout, home.cli("status").stdout)
    refused = sum(count for (status, _), count in his.items() if status != 200)
    finish(not refused, f"{refused} of Bob's pages are refused: {dict(his)}" if refused else "Bob is served")
