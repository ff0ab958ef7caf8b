"""The operator must see each account whose key a thief has, and not only those that he has exported.

The holder of a leaked admin token, and of Ada's, makes two accounts on a node of his own, and imports them with `keep` in
place of the admin's and Ada's, which are in no room yet. The operator does as the manual's table of leaks says: `admin-token`,
`user reset ada`, and `user list`, which names no export. Both then make a private room, and he reads it on his node.

Promises: the table says that `user list` shows whether an account was exported, and that he keeps only those keys; P121, P204.
Cause: only `export` and `recover` call `note_export` (chat/src/engine/steps.rs). An import discloses the key just as well.

--control: he exports their accounts instead, and imports them on his node."""

import json

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person, User
from ..drivers.siblings import must, relay
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    home, his = relay(net, "home"), relay(net, "his")
    stolen = {"admin": Person(home, "admin", home.token), "ada": Person(home, "ada")}
    own = {name: Person(his, f"own-{name}") for name in stolen}
    for name, victim in stolen.items():
        giver, taker = (victim, own[name]) if CONTROL else (own[name], victim)
        giver.do("rename", name=name)
        taker.do("import", account=giver.do("export")["account"], keep=True)

    must(home, "admin-token")
    assume(within(20, lambda: stolen["admin"].ask("me")[0] == 401), "the token was not replaced")
    listed = {it["name"] for it in json.loads(must(home, "user", "list", "--json")).get("disclosures", [])}
    token = User(home, "guest", "none").do("sign_up", code=must(home, "user", "reset", "ada"), name="ada")["token"]
    tokens = {"admin": (home.home / "admin.token").read_text().strip(), "ada": token}

    def is_read(name: str) -> bool:
        owner = User(home, name, tokens[name])
        owner.do("send", room=(room := owner.room("Private")), text="after the remedy")
        return within(20, lambda: "after the remedy" in str(own[name].ask("messages", room=room)))

    unseen = [name for name in stolen if is_read(name) and name not in listed]
    finish(not unseen, f"the thief reads new rooms of {unseen}, whom `user list` does not name")
