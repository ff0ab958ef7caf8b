"""A revoked node's users still put text into rooms that are not `open`, and ban and purge other nodes' members.

rooms.md: "A room shows nothing from a node that is uninvited or revoked, unless an owner sets `open`." operating.md gives `revoke` as the
remedy for "an operator that must go". Six seconds after it, that node's `send` gets 403. But its owner's new name and description show on
every node, and its moderator bans Bob and purges his acknowledged message. The node is the unchanged program.

--control makes neither call after the revocation.
"""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    a, b, _ = net.stores()
    rogue = net.node("rogue")
    assume(within(30, rogue.ready), "the relay is not ready")
    ada, bob, owner, moderator = User(a, "ada"), User(b, "bob"), User(rogue, "olga"), User(rogue, "mallory")
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    for member in (bob, owner, moderator):
        member.do("join", link=link)
    ada.do("set_role", room=room, who=owner.do("me")["account"], role="owner")
    ada.do("set_role", room=room, who=moderator.do("me")["account"], role="moderator")
    bob.do("send", room=room, text="hello")

    assume(a.cli("revoke", "rogue", "--from", "founder.json").returncode == 0, "revoke failed")
    time.sleep(6)
    assume(moderator.ask("send", room=room, text="spam")[0] == 403, "the revocation has not reached the node")
    if not CONTROL:
        say("describe:", owner.ask("describe", room=room, name="Spam", description="from a revoked node"))
        say("remove:", moderator.ask("remove", room=room, who=bob.do("me")["account"], ban=True, purge=True))
    time.sleep(6)
    [shown], [his], texts = ada.do("me")["rooms"], bob.do("me")["rooms"], ada.texts(room, limit=100)
    finish(
        shown["name"] == "Garden" and not his["banned"] and texts == ["hello"],
        f"Ada sees the name {shown['name']!r}, the description {shown['description']!r} and the messages {texts}; Bob is banned: {his['banned']}",
    )
