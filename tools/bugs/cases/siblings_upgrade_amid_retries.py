"""Two siblings of the last release are upgraded one at a time, and then the reader's node. Each send stays one message.

Before each step Ada sends through either sibling and fails over to the other, sends through both at once, and deletes
a message. After it she changes her name and retries all that she has ever sent, through both.
"""

import time
from functools import partial

from ..drivers.failover import make_siblings
from ..drivers.network import Network
from ..drivers.people import Person, User, shared_room
from ..drivers.programs import BINARY, last_release
from ..drivers.steps import assume, each, finish, say, within

with Network() as net:
    home, _, _, *siblings = net.start(3, 2, program=last_release())
    make_siblings(*siblings)
    ada, bob = Person(siblings[0], "ada"), Person(home, "bob")
    tabs, room = [ada, User(siblings[1], "ada", ada.token)], shared_room(bob, ada)
    kept: list[str] = []
    deleted: list[str] = []

    def send(text: str, tab: int, failovers: int = 0) -> str:
        status, answer = tabs[tab].insist("send", room=room, text=text, key=text, failovers=failovers)
        assume(status == 200, f"{text} got {status} {answer}")
        return str(answer["id"])

    def shown() -> list[list[str]]:
        return [sorted(it.texts(room)) for it in (*tabs, bob)]

    def talk(step: int) -> None:
        for tab in (0, 1):
            moved, crossed, gone = (f"{it} {step} {tab}" for it in ("moved", "crossed", "gone"))
            if send(moved, tab) != send(moved, 1 - tab, failovers=1):
                finish(False, f"a retry is another message: {moved}")
            # A reader of the last release shows both, once no sibling deletes one for its sake.
            crosses = siblings[1].program != BINARY or home.program == BINARY
            each(partial(send, crossed), (0, 1) if crosses else (0,))
            tabs[1 - tab].do("delete", room=room, message=send(gone, tab))
            kept.extend([moved, crossed])
            deleted.append(gone)

    for step, node in enumerate([None, *siblings, home]):
        if node:
            node.program = BINARY
            node.restart()
        if siblings[1].program == BINARY:
            ada.do("rename", name=f"Ada {step}")
            time.sleep(2)
        for text in kept + deleted:
            send(text, 0, failovers=2)
            send(text, 1, failovers=3)
        talk(step)
        time.sleep(3)
        if not within(30, lambda: shown() == [sorted(kept)] * 3):
            finish(False, f"a retry is another message, or is lost, after {step} upgrades: {shown()}")
        say(f"after {step} upgrades, all show {len(kept)} messages")
    finish(True, f"{len(kept)} messages are shown once each, and {len(deleted)} stay deleted")
