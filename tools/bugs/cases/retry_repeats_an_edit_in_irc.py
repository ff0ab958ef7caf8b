"""A retry is the same message (rooms.md, Messages and retries), so readers get nothing new by it.

Ada sends with a key, edits the message, and retries the send. Bob's IRC client shows the edit a second time.
Cause: `outlived_edit` in crates/chat/src/edits.rs signs the edit anew, and readers are told of that though its text is
the same. With --control she does not retry.
"""

import time

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import Person, shared_room
from ..drivers.steps import CONTROL, assume, finish, within

with cluster("--nodes 3 --stores 3") as net:
    ada, bob = Person(net.nodes[0], "ada"), Person(net.nodes[1], "bob")
    room, irc = shared_room(ada, bob), IrcReader(bob)
    irc.ask("LIST")

    def shown(text: str) -> int:
        return sum(it.verb == "PRIVMSG" and text in it.text for it in irc.lines)

    message = ada.do("send", room=room, text="at six", key="key")["id"]
    assume(within(10, lambda: shown("at six")), "the message did not come")
    ada.do("edit", room=room, message=message, text="at seven")
    assume(within(10, lambda: shown("at seven")), "the edit did not come")
    if not CONTROL:
        ada.do("send", room=room, text="at six", key="key")
    time.sleep(3)
finish(shown("at seven") == 1, f"one edit is shown {shown('at seven')} times")
