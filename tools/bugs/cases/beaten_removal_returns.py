"""A removal that a promotion has beaten comes back when its target later steps down, and hides all that he has sent since.

At one moment Ada promotes Bob to moderator, and Mo, a moderator, bans him. The promotion wins, as the documents say. Bob goes on, and
sends ten messages that everybody sees. Later Ada makes him a plain member. Only his rank had kept the ban from counting, so now it
counts: he is banned, and all ten acknowledged messages vanish on every node, though nobody has removed or deleted anything since.

Links have 100 ms, so that the two calls cross. With --control Mo makes no call.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, each, need

lost = 0
with cluster("--nodes 6 --stores 3 --rtt-ms 100") as net:
    ada, mo, bob = (Person(node, name, rate=UNLIMITED) for node, name in zip(net.relays, ("ada", "mo", "bob")))
    for kind in ("public", "private"):
        for _ in range(5):
            room = ada.do("create", name="Garden", kind=kind)["room"]
            for person in (mo, bob):
                ada.do("invite", room=room, who=person.id)
                person.accept(room)
            ada.do("set_role", room=room, who=mo.id, role="moderator")
            time.sleep(1)
            calls = [lambda: ada.ask("set_role", room=room, who=bob.id, role="moderator")]
            calls += [] if CONTROL else [lambda: mo.ask("remove", room=room, who=bob.id, ban=True)]
            statuses = each(lambda call: call()[0], calls)
            time.sleep(2)
            if set(statuses) == {200} and ada.roles(room).get(bob.id) == "moderator":
                break
        else:
            sys.exit("set-up: the two calls did not cross")

        sent = [bob.do("send", room=room, text=f"message {n}")["text"] for n in range(10)]
        time.sleep(6)
        need(ada.all_texts(room) == mo.all_texts(room) == sent, "set-up: Bob's messages do not show")
        ada.do("set_role", room=room, who=bob.id, role="member")
        time.sleep(6)
        shown = [len(it.all_texts(room)) for it in (ada, mo)]
        print(
            f"{kind}: after the demotion Ada and Mo see {shown} of Bob's 10 messages, and he is {ada.roles(room).get(bob.id, 'out') or 'banned'}"
        )
        lost += len(sent) - min(shown)
print(f"acknowledged_messages_lost={lost} of 20")
sys.exit(lost > 0)
