"""One person, even an ignored one, wipes out all the invitations that others of their node have sent to an account.

An inbox keeps 200, and past that drops the oldest of the node that has sent most (`Account::receive` in rooms/src/account.rs).
Each repeat of `direct` is a new invitation, though `me` lists only one, and an ignored person's count though it lists none.
So Eve, with only Bob's id, calls `direct` 200 times, and Ada's invitation and Cy's request are gone, with no word to anybody.

With --accounts each call is from a new account. With --control she calls it 150 times.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 4 --stores 3") as net:
    ada, cy, eve = (Bot(net.relays[0], it) for it in ("ada", "cy", "eve"))
    bob = Bot(net.stores[0], "bob")
    who = bob.account

    def senders() -> list[str]:
        return sorted(it["from_name"] for it in bob.do("me")["invitations"])

    bob.do("ignore", who=eve.account)
    ada.do("invite", room=ada.do("create", name="Garden")["room"], who=who)
    cy.do("send", room=cy.do("direct", who=who)["room"], text="are you there?")
    need(within(10, lambda: senders() == ["ada", "cy"]), "set-up: the invitations did not come")
    first, began = bob.do("me")["invitations"][0]["id"], time.monotonic()
    for turn in range(150 if CONTROL else 200):
        (Bot(net.relays[0], f"eve{turn}") if "--accounts" in sys.argv else eve).do("direct", who=who)
    print(f"Eve took {time.monotonic() - began:.0f} s")
    time.sleep(5)
    left = [it for it in senders() if it in ("ada", "cy")]
    print(f"Bob's invitations are from {left}, and accepting the first gets {bob.ask('accept', invitation=first)}")
print(f"lost={2 - len(left)} of 2")
sys.exit(len(left) < 2)
