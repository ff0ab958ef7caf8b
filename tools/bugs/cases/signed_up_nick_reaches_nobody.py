"""The nick of somebody who signed up by a link looks like an account's handle, but mentions nobody and names nobody.

A sign-up makes the user `Bob-718a7fd6` with random digits (`user_name` in chat/src/names.rs). That is the
only name by which IRC shows him on his own node, and the chat page prints it as who he is. But `@Bob-718a7fd6` is read as
"the account whose id starts with 718a7fd6" (`mentions` in rooms/src/text.rs), and `find_account` does the same. So
the mention is silently lost: no count, no search hit, no notification. RoomServ's `set-role`, `invite`, `remove` and
`ignore` answer "you know no such account" for a nick that NAMES has just listed.

--control: Bob is made with `user add`'s call, and is named by `@bob` and his account's id.
"""

import json
import sys
import time

from ..drivers.api import Api, Json
from ..drivers.cluster import cluster
from ..drivers.irc import Irc
from ..drivers.people import User
from ..drivers.steps import CONTROL, need


def chat(node: Api, call: str, **fields: object) -> Json:
    status, reply = node.call("POST", f"/v1/chat/{call}", json.dumps(fields), {"Content-Type": "application/json"})
    need(status in (200, 201), f"set-up: {call} got {status} {reply}")
    return reply


with cluster("--nodes 3 --stores 3") as net:
    node = net.nodes[0]
    ada = User(node, "ada")
    if CONTROL:
        bob = User(node, "bob")
    else:
        made = chat(node, "sign_up", code=chat(node, "sign_up_link")["code"], name="Bob")
        bob = User(node, token=made["token"])
    room = chat(ada, "create", name="Garden", kind="public")["room"]
    chat(bob, "join", link=chat(ada, "link", room=room)["link"])
    irc, channel = Irc(ada), f"&garden-{room[:8]}"
    time.sleep(1)
    names = [line for line in irc.ask(f"NAMES {channel}") if " 353 " in line][-1].rsplit(" :", 1)[1].split()
    nick = next(name for name in names if name != "@ada")
    irc.ask(f"PRIVMSG {channel} :@{nick} are you there?")
    who = chat(bob, "me")["account"] if CONTROL else nick
    irc.ask(f"PRIVMSG RoomServ :set-role {room} {who} moderator")
    time.sleep(2)
    seen = chat(bob, "me")["rooms"][0]
    need(seen["unread"] == 1, f"set-up: {seen['unread']} unread")
    print(
        f"by the nick {nick} that NAMES lists: {seen['mentions']} of 1 mentions arrived, and after RoomServ's set-role moderator he is a {seen['role']}"
    )
    sys.exit(seen["mentions"] != 1 or seen["role"] != "moderator")
