"""A hook answers `ok` and drops a message's `text` if a block has those letters in another word.

`text` is "connected", and a block says "Was disconnected for 5 minutes". Only the block is shown. An attachment's `fallback`
is dropped too if it has a `title_link` and no title. 0.5.0 shows both.

communities.md: a hook "shows all its words and links as one message".
Cause: crates/chat/src/front/slack.rs tests `blocks.contains(text)`, and takes a bare address for an attachment's body.

--control: the block says "offline", and there is no link.
"""

import json

from ..drivers.api import Json
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish

BLOCK = f"Was {'offline' if CONTROL else 'disconnected'} for 5 minutes"
BODIES: dict[str, Json] = {
    "connected": {"text": "connected", "blocks": [{"type": "section", "text": {"type": "mrkdwn", "text": BLOCK}}]},
    "full": {"attachments": [{"fallback": "Disk full", "title_link": "" if CONTROL else "https://monitor.example"}]},
}

with Network() as net:
    home, *_ = net.start(3)
    ada = Person(home, "ada")
    room = ada.room("club", kind="public")
    path = ada.do("add_hook", room=room, name="CI")["path"]
    for body in BODIES.values():
        assume(ada.call("POST", path, json.dumps(body))[0] == 200, "the hook refused it")
    shown = ada.all_texts(room)
    lacking = sorted(BODIES.keys() - " ".join(shown).split())
    finish(not lacking, f"the room lacks the words {lacking}, and shows {shown}")
