"""After its node has restarted and is ready again, a real WeeChat must hear its channels again. It asks to join only once.

The node comes back 15 s before its line does. A channel that was joined before such a cut is only held up.
Its operator confirms the users, so the login works and the joins are refused. With `--unconfirmed` the login is refused too.
With `--control` the line is fine. Needs `weechat-headless`.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import User
from ..drivers.steps import CONTROL, need, within
from ..drivers.weechat import WeeChat

TOPICS = ["c0", "c1", "c2"]
with cluster("--nodes 4 --stores 3 --set ledger.allowances=false") as net:
    node = net.relays[0]
    with WeeChat(User(node, "ada"), "ada", join=",".join("#" + it for it in TOPICS)) as client:
        need(within(20, lambda: client.log("#c").count("has joined") == 3), "set-up: WeeChat did not join")
        node.kill()
        if not CONTROL:
            net.control("partition", node)
        node.start()
        if "--unconfirmed" not in sys.argv:

            def confirm() -> bool:
                return node.call("POST", "/v1/users-confirmation", "")[0] == 204

            need(within(10, confirm), "set-up: the users were not confirmed")
            need(within(30, lambda: client.log("server").count("Welcome") == 2), "set-up: WeeChat did not return")
        if not CONTROL:
            time.sleep(15)
            net.control("heal")
        need(within(60, node.ready), "set-up: the node did not come back")
        time.sleep(15)
        for topic in TOPICS:
            need(net.stores[0].publish(topic, "good morning")[0] == 201, "set-up: a publish was refused")
        within(15, lambda: client.log("#c").count("good morning") == 3)
        silent = 3 - client.log("#c").count("good morning")
        print(client.log("#c0").splitlines()[-1])
print(f"{silent} of 3 channels stayed silent after the node was ready")
sys.exit(silent > 0)
