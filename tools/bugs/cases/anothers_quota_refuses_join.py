"""A user who has spent their read quota keeps the node's other users from joining their rooms, or accepting their requests.

The read of a room's log that a join needs is charged to the node's present members of the room, and not to the one who joins.
Eve is the only member there, and has read up her quota. Ada has used nothing, and gets 429 "over_quota" for each try to join
a public room that Eve is in, and to accept Eve's request for direct messages. That lasts until Eve's use lapses, in 30 days.

With --control Eve stays within her quota.
"""

import json
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3") as net:
    here, there = net.relays
    status, made = here.call("POST", "/v1/users", json.dumps({"name": "eve", "quota": {"read": 1_000_000}}))
    need(status == 201, f"set-up: no user: {status} {made}")
    eve, ada, bob = (
        Person(here, token=made["token"]),
        Person(here, "ada", rate=UNLIMITED),
        Person(there, "bob", rate=UNLIMITED),
    )
    room = bob.do("create", name="Town", kind="public")["room"]
    link = bob.do("link", room=room)["link"]
    eve.do("join", link=link)
    eve.do("direct", who=ada.id)
    bob.do("send", room=room, text="x" * 50_000)
    need(within(10, lambda: ada.do("me")["invitations"]), "set-up: the request did not come")
    reads = [eve.ask("messages", room=room)[0] for _ in range(3 if CONTROL else 40)]
    need(reads[-1] == (200 if CONTROL else 429), f"set-up: Eve's last read got {reads[-1]}")

    refused = 0
    for _ in range(3):
        time.sleep(3)
        invitations = ada.do("me")["invitations"]
        answers = [ada.ask("join", link=link)] + [ada.ask("accept", invitation=it["id"]) for it in invitations]
        refused += sum(status != 200 for status, _ in answers)
    print(f"Ada's last answers: {answers}")
print(f"calls_refused_for_anothers_quota={refused}")
sys.exit(refused > 0)
