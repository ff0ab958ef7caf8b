"""rooms.md says that a revoked node refuses its users' changes, and that only a modified one can still moderate.
An owner on an unchanged revoked node renames the room by adding `open` to the call, bans and purges Bob, and turns `open` off again.
The room is then not open, and must show none of that.

--control leaves `open` out."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    a, b, _ = net.stores()
    rogue = net.node("rogue")
    assume(within(30, rogue.ready), "the relay is not ready")
    ada, bob, olga = User(a, "ada"), User(b, "bob"), User(rogue, "olga")
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    olga.do("join", link=link)
    ada.do("set_role", room=room, who=olga.do("me")["account"], role="owner")
    bob.do("send", room=room, text="hello")
    assume(a.cli("revoke", "rogue", "--from", "founder.json").returncode == 0, "revoke failed")
    time.sleep(6)
    assume(olga.ask("send", room=room, text="spam")[0] == 403, "the revocation has not reached the node")

    opening = {} if CONTROL else {"open": True}
    say("describe:", olga.ask("describe", room=room, name="Spam", **opening))
    say("remove:", olga.ask("remove", room=room, who=bob.do("me")["account"], ban=True, purge=True))
    say("describe:", olga.ask("describe", room=room, open=False))
    time.sleep(6)
    [shown], [his], texts = ada.do("me")["rooms"], bob.do("me")["rooms"], ada.texts(room, limit=100)
    finish(
        shown["name"] == "Garden" and not his["banned"] and texts == ["hello"],
        f"open is {shown['open']}; Ada sees the name {shown['name']!r} and the messages {texts}; Bob is banned: {his['banned']}",
    )
