"""After the stores' operators lower `store.retention`, a node that keeps running lets its rooms expire.

It goes on renewing a room's records as if the retention were still 30 days, until somebody on it pages through the room.
So the network loses the room while its members are online and sending: its link says that there is no such room, and a
member's node that starts on an empty data folder has lost its bans and roles for good. Here the new retention is 30 s.

--control restarts the members' node after the change.
"""

import shutil
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

RETENTION = 30

with OperatedNetwork() as net:
    a, b, c = net.stores()
    home = net.node("home")
    assume(within(40, home.ready), "the relay did not become ready")
    ada, eve, mal, bob = User(home, "ada"), User(home, "eve"), User(home, "mal"), User(b, "bob")
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    eve.do("join", link=link)
    mal.do("join", link=link)
    ada.do("set_role", room=room, who=eve.do("me")["account"], role="moderator")
    ada.do("remove", room=room, who=mal.do("me")["account"], ban=True)
    assume(mal.ask("send", room=room, text="x")[0] == 403, "the ban did not hold")

    for store in (a, b, c):
        store.stop()
        store.edit("\n[store]\n", f'\n[store]\nretention = "{RETENTION}s"\n')
        assume(within(40, store.start().ready), f"{store} did not come back")
    assume(
        within(60, lambda: all(it.status()["store"]["retention_seconds"] == RETENTION for it in (a, b, c))),
        "the stores did not agree on the new retention",
    )
    if CONTROL:
        home.stop()
        home.start()
    say("the retention is lowered; the members go on sending and following updates")
    cursor = eve.do("me")["cursor"]
    for turn in range(2 * RETENTION // 5):
        time.sleep(5)
        ada.do("send", room=room, text=f"hello {turn}")
        cursor = eve.do("updates", after=cursor)["cursor"]

    joined = bob.ask("join", link=link)
    say("a join by its link:", joined)
    home.stop()
    shutil.rmtree(home.data)
    home.start()
    time.sleep(10)
    role, banned = eve.caught_up()["rooms"][0]["role"], mal.ask("send", room=room, text="I am back")[0]
    finish(
        (joined[0], role, banned) == (200, "moderator", 403),
        f"a join by the link got {joined[0]}; on an empty data folder the moderator's role is {role}, and a send of the banned member gets {banned}",
    )
