"""A file that answers a message mentions its author, and its quote goes with that message.

Bob answers Ada with a file while her node runs 0.3.0. She upgrades. The file says `mentions_me`, but no count or search has that.
Her IRC client reads the history, she deletes her message, and no `REDACT` names the file's quote of it.
With --control the file comes after the upgrade.
"""

import re
import time

from ..drivers.irc import Irc
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    store, *_ = net.start_mixed()
    old = net.old_relay()
    ada, bob = Person(old, "ada"), Person(store, "bob")
    room = ada.room("Garden", bob)
    message = ada.do("send", room=room, text="the door code is swordfish")["id"]

    def upgrade() -> None:
        old.stop()
        old.program = BINARY
        old.start()
        ready(old)

    if CONTROL:
        upgrade()
    piece = bob.do("upload", room=room, size=3, data="YWJj")["piece"]
    bob.do("send_file", room=room, name="map.txt", pieces=[piece], reply_to=message)
    need(within(30, lambda: len(ada.messages(room)) == 2), "set-up: the file did not come")
    if not CONTROL:
        upgrade()
    need(ada.messages(room)[1]["mentions_me"], "set-up: the file is no reply")
    within(20, lambda: ada.do("me")["rooms"][0]["mentions"])
    mentions = ada.do("me")["rooms"][0]["mentions"]
    irc = Irc(ada, "message-tags batch draft/message-redaction")
    lines = irc.ask(f"CHATHISTORY LATEST &garden-{room[:8]} * 10")
    ada.do("delete", room=room, message=message)
    time.sleep(6)
    redacted = {word.lstrip(":") for it in irc.ask("LIST") if " REDACT " in it for word in it.split()}
    kept = [it for it in lines if "swordfish" in it and not redacted & set(re.findall(r"msgid=([^; ]+)", it))]
    finish(mentions and not kept, f"{mentions} of 1 mentions count, and {len(kept)} quotes were never redacted")
