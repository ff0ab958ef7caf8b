"""`set-rules --entry approval --recent 1h` "silences all who have joined in the last hour" (communities.md, Stopping spam).

Bob joins and spams. Ada asks for approval, but forgets `recent`, which approves him. She repeats the call with it, and gets `200`.
Nothing takes an approval back, so he goes on writing, unfolded. The same holds if she sets the entry to `open` in between. No fault.

--control: her first call has `recent` too.
"""

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 3 --stores 3") as net:
    ada, bob = Person(net.nodes[0], "ada", rate=UNLIMITED), Person(net.nodes[0], "bob", rate=UNLIMITED)
    room = ada.do("create_community", name="Garden")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    bob.do("send", room=room, text="spam")
    need(within(20, lambda: ada.messages(room)), "set-up: the message did not come")
    ada.do("set_rules", room=room, entry="approval", **({"recent": "1h"} if CONTROL else {}))
    second, _ = ada.ask("set_rules", room=room, entry="approval", recent="1h")
    sent, _ = bob.ask("send", room=room, text="more spam")
figure = f"the call with recent got {second}, and the newcomer's next send {sent}"
need(second == 400 or sent == 403, figure)
print(figure)
