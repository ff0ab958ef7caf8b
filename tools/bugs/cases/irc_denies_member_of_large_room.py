"""In a large room, `WHOIS`, `LIST`, `NAMES`, `WHO` and the names at a login must know every member, and its moderator.

A public room has 1,100 members. The one with the highest id is a moderator, and speaks. With `--control` it has 200.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.irc import Irc
from ..drivers.people import UNLIMITED, Person, User
from ..drivers.steps import CONTROL, each, need, within

MEMBERS = 200 if CONTROL else 1100

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    user = User(net.nodes[0], "ada")
    ada = Person(net.nodes[0], token=user.token)
    room = ada.do("create", name="Square", kind="public")["room"]
    link = ada.do("link", room=room)["link"]

    def member(number: int) -> Person:
        person = Person(net.nodes[1], f"user{number}", rate=UNLIMITED)
        person.do("join", link=link)
        return person

    last = max(each(member, range(MEMBERS - 1), threads=8), key=lambda it: it.id)
    need(
        within(30, lambda: ada.ask("set_role", room=room, who=last.id, role="moderator")[0] == 200),
        "set-up: no moderator",
    )
    time.sleep(5)
    irc = Irc(user)
    login = irc.welcome + irc.ask("LIST")
    last.do("send", room=room, text="hello")
    time.sleep(3)
    lines = irc.ask("LIST")
    said = [it for it in lines if it.endswith(":hello")]
    need(said, "set-up: the message did not come")
    nick, channel = said[0].split()[1][1:].split("!")[0], said[0].split()[3]

    def names(lines: list[str]) -> list[str]:
        return [name for it in lines if " 353 " in it for name in it.split(" :")[-1].split()]

    def has_all(names: list[str]) -> bool:
        return len(names) == MEMBERS and f"@{nick}" in names

    right = {
        "WHOIS": any(" 319 " in it and f"@{channel}" in it for it in irc.ask(f"WHOIS {nick}")),
        "NAMES": has_all(names(irc.ask(f"NAMES {channel}"))),
        "WHO": sum(" 352 " in it for it in irc.ask(f"WHO {channel}")) == MEMBERS,
        "login": has_all(names(login)),
    }
    member(MEMBERS)
    right["LIST"] = within(10, lambda: any(f" 322 ada {channel} {MEMBERS + 1} " in it for it in irc.ask("LIST")))
wrong = [it for it in right if not right[it]]
print(f"{len(wrong)} answers deny members: {wrong}")
sys.exit(len(wrong) > 0)
