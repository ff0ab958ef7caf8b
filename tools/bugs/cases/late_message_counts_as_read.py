"""After a lost rooms.db, unread messages count as read if they are dated before their reader's join.

Ada's node is cut off, and her sends fail. Bob joins. Her retries are acknowledged, keep their first times, and are
unread for Bob, as they should be. His node's rooms.db is then removed. rooms.md says that the mark goes to just before
the first message that he had not read. But no mark goes below the time of the join, so all of them are read.
A sender's slow clock does the same.

--control: Bob joins before her first tries.
"""

import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import LEISURELY, Person
from ..drivers.steps import CONTROL, each, need, within

with Network() as net:
    *stores, near, far = net.start(4, 2, irc=False)
    ada, bob = Person(near, "ada", pace=LEISURELY), Person(far, "bob", pace=LEISURELY)
    room = ada.do("create", name="garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    ada.do("send", room=room, text="hello")
    if CONTROL:
        bob.do("join", link=link)
        bob.do("mark_read", room=room)

    net.cut([near])
    time.sleep(0.3)
    texts = [f"@bob question {n}" for n in range(5)]
    tries = each(lambda text: ada.ask("send", room=room, text=text, key=text)[0], texts)
    need(set(tries) == {503}, f"set-up: sends behind the partition got {tries}")
    if not CONTROL:
        bob.do("join", link=link)
        bob.do("messages", room=room)
        bob.do("mark_read", room=room)
    net.heal()
    for text in texts:
        ada.do("send", room=room, text=text, key=text)
    need(within(20, lambda: bob.counts(room)["unread"] == 5), "set-up: they were not unread")
    time.sleep(65)

    far.stop()
    for path in far.data.glob("rooms.db*"):
        path.unlink()
    far.start()
    ready(far)
    need(within(20, lambda: len(bob.ids(room)) == 6), "set-up: the room was not read again")
    time.sleep(3)
    counts = bob.counts(room)
    figure = f"of 5 messages that Bob has not read, {counts['unread']} are unread, with {counts['mentions']} mentions"
    need(counts["unread"] == 5, figure)
    print(figure)
