"""Any member can `report` a message, and moderators see it (communities.md, Stopping spam).

Bob reports a message, and Ada dismisses that. Its author then edits it into spam, and Bob reports it again. He gets `200`, but his
report is the same record as the dismissed one, so no moderator ever sees it. No fault.

--control: another member makes the second report.
"""

from typing import Any

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 3 --stores 3") as net:
    ada, bob, cy, troll = (Person(net.nodes[0], name, rate=UNLIMITED) for name in ["ada", "bob", "cy", "troll"])
    room = ada.do("create_community", name="Garden")["room"]
    for member in (bob, cy, troll):
        member.do("join", link=ada.do("link", room=room)["link"])
    about = {"room": room, "message": troll.do("send", room=room, text="harmless")["id"]}

    def reports() -> Any:
        return ada.do("reports", room=room)["reports"]

    bob.do("report", **about)
    need(within(20, reports), "set-up: the first report did not come")
    ada.do("dismiss", **about)
    need(within(20, lambda: not reports()), "set-up: it was not dismissed")
    troll.do("edit", text="spam", **about)
    status, _ = (cy if CONTROL else bob).ask("report", **about)
    is_seen = within(5, reports)
figure = f"the second report got {status}, and the moderator sees it: {is_seen}"
need(is_seen or status == 400, figure)
print(figure)
