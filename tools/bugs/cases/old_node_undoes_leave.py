"""One who has moved to another node and then leaves a public room must stay out of it (rooms.md, Accounts).

Her old node runs on, and nobody uses it. The retention is 20 s here, and the owner watches `members` for four of them.
With `--control` she leaves without having moved.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import ONCE, User
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false --set store.retention=20s") as net:
    ada, dee = User(net.nodes[0], "ada", pace=ONCE), User(net.nodes[1], "dee", pace=ONCE)
    room, account = ada.do("create", name="Square", kind="public")["room"], dee.do("me")["account"]
    dee.do("join", link=ada.do("link", room=room)["link"])
    if not CONTROL:
        export, dee = dee.do("export")["account"], User(net.nodes[2], "dee", pace=ONCE)
        dee.do("import", account=export, keep=True)
        need(within(20, lambda: dee.ask("messages", room=room)[0] == 200), "set-up: the move did not end")
    dee.do("rename", name="Dee Renamed")
    dee.do("leave", room=room)

    def listed() -> list[str]:
        time.sleep(0.4)
        return [it["name"] for it in ada.do("members", room=room)["members"] if it["account"] == account]

    need(within(10, lambda: not listed()), "set-up: she was never seen to leave")
    left = time.monotonic()
    is_back = within(80, listed)
    figure = f"is a member again as {listed()}" if is_back else "is still out"
    print("her own list has", len(dee.do("me")["rooms"]), "rooms")
    figure = f"{time.monotonic() - left:.0f} s after leaving she {figure}"
print(figure)
sys.exit(is_back)
