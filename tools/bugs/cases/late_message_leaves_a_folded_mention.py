"""A message that a late one folds still counts as a mention (P236, P133).

A community has slow mode. Ada's account is on two nodes, of which one is cut off for a second or two. She sends a message through that one,
and at once "@bob" through the other. Bob's node gets and counts the mention first. The earlier message then folds it,
as his page says, but `me` goes on counting it. --control: Bob asks for his counts only after both have come.

Cause: `Verdicts::folded` and `Named::found` (crates/chat/src/unread/mentions.rs) are dropped only by a `Revision`, and
a message that merely arrives makes none, though it can fold its author's next one (`View::fold`).
"""

import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person, User
from ..drivers.steps import CONTROL, assume, background, finish, say, within

with Network() as net:
    first, second, _ = net.start(3)
    ready(far := net.launch("far"))
    owner, bob, ada = Person(first, "owner"), Person(first, "bob"), Person(second, "ada")
    room = owner.do("create_community", name="garden")["room"]
    link = owner.do("link", room=room)["link"]
    for it in (bob, ada):
        it.do("join", link=link)
    twin = User(far, "twin")
    twin.do("import", account=ada.do("export")["account"], keep=True)
    twin.do("send", room=room, text="hello")
    owner.do("set_rules", room=room, slow_mode="6s")
    assume(within(20, lambda: twin.counts(room)["community"]["slow_mode"]), "the rule did not come")
    time.sleep(6.5)
    twin.do("typing", room=room)
    ada.texts(room)
    net.cut([far])
    time.sleep(1.1)
    slow = background(lambda: twin.do("send", room=room, text="early"))
    time.sleep(0.15)
    ada.do("send", room=room, text="@bob")
    if not CONTROL:
        assume(within(5, lambda: bob.counts(room)["mentions"], 0.01), "the mention was not counted first")
    net.heal()
    slow.join()
    assume(within(20, lambda: "early" in bob.texts(room)), "the earlier message did not come")
    time.sleep(3)
    page = bob.messages(room)
    say([(it["text"], it["sent_at"], it["folded"], it["mentions_me"]) for it in page])
    assume(any(it["folded"] for it in page), "nothing was folded")
    shown, counted = sum(it["mentions_me"] for it in page), bob.counts(room)["mentions"]
    finish(shown == counted, f"his page has {shown} mentions, and me counts {counted}")
