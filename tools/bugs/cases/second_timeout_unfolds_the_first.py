"""What is sent in a timeout is folded, and mentions nobody (communities.md, Stopping spam).

Bob's node runs 0.4.0, so he writes on in a timeout, and Ada sees that folded. She ends the timeout, and later gives him another.
A community keeps only the last timeout of each member, so his message is now unfolded, and counts as a mention. No fault.

--control: she gives him no second one.
"""

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import LEISURELY, Person
from ..drivers.programs import old_release
from ..drivers.steps import CONTROL, need, within

with Network() as net:
    *_, home = net.start_mixed(1)
    net.program = old_release()
    old = net.launch("old", irc=False)
    ready(old)
    ada, bob = Person(home, "ada", pace=LEISURELY), Person(old, "bob", pace=LEISURELY)
    room = ada.do("create_community", name="Garden")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    ada.do("time_out", room=room, who=bob.id, duration="1h")
    bob.do("send", room=room, text="@ada spam")
    need(within(20, lambda: ada.messages(room)), "set-up: the message did not come")
    ada.do("time_out", room=room, who=bob.id, duration="0s")
    need(ada.messages(room)[0]["folded"] == "timeout", "set-up: it was not folded")
    if not CONTROL:
        ada.do("time_out", room=room, who=bob.id, duration="1h")
    folded, mentions = ada.messages(room)[0]["folded"], ada.counts(room)["mentions"]
figure = f"what he sent in the first timeout has folded: {folded}, and makes {mentions} mentions"
need(folded and not mentions, figure)
print(figure)
