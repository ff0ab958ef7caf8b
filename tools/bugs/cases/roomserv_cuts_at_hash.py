"""RoomServ silently drops everything from a word that starts with `#`, and carries out the rest.

`shlex::split` (irc/src/rooms/talk.rs, `serve`) takes such a word for a shell comment, though in IRC `#word` is a
channel. So `edit ROOM MESSAGE see #general` replaces the text with "see", and `send ROOM issue #5 is fixed` posts "issue".
Without the `#`, the same words are refused as surplus arguments. Either refusing or keeping the whole text passes.

--control: the words have no `#`.
"""

import json
import sys

from ..drivers.api import Api, Json
from ..drivers.cluster import cluster
from ..drivers.irc import Irc
from ..drivers.people import User
from ..drivers.steps import CONTROL, need

sign = "" if CONTROL else "#"


def chat(node: Api, call: str, **fields: object) -> Json:
    status, reply = node.call("POST", f"/v1/chat/{call}", json.dumps(fields), {"Content-Type": "application/json"})
    need(status in (200, 201), f"set-up: {call} got {status} {reply}")
    return reply


with cluster("--nodes 3 --stores 3") as net:
    ada = User(net.nodes[0], "ada")
    room = chat(ada, "create", name="Garden", kind="public")["room"]
    first = chat(ada, "send", room=room, text="the first text")["id"]
    irc = Irc(ada)
    typed = [f"see {sign}general", f"issue {sign}5 is fixed"]
    irc.ask(f"PRIVMSG RoomServ :edit {room} {first} {typed[0]}")
    irc.ask(f"PRIVMSG RoomServ :send {room} {typed[1]}")
    texts = [it["text"] for it in chat(ada, "messages", room=room)["messages"]]
    cut = [text for text in texts if text not in ["the first text", *typed]]
    print(f"{len(cut)} of 2 texts were cut short and stored: {cut}")
    sys.exit(bool(cut))
