"""The data folder needs no backup, even if the network has forgotten a room.

Ada makes Bob a moderator, and bans Cy. Their node is killed, and stays off until stores have dropped the room's records.
It starts with an empty data folder, and its operator confirms the users. --control: it keeps that folder.
"""

import shutil
import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.programs import ledgerpost
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    home = net.start(3, 1, edit=lambda text: text.replace("\n[store]\n", '\n[store]\nretention = "20s"\n'))[-1]
    ada, bob, cy = (Person(home, name) for name in ("ada", "bob", "cy"))
    rooms = [ada.room("Garden", bob, cy, kind=kind) for kind in ("public", "private")]
    for room in rooms:
        ada.do("set_role", room=room, who=bob.id, role="moderator")
        ada.do("remove", room=room, who=cy.id, ban=True)
    time.sleep(5)
    home.kill()
    time.sleep(45)
    if not CONTROL:
        shutil.rmtree(home.data)
    home.start()
    ready(home)
    need(ledgerpost("user", "confirm", "--config", home.config).returncode == 0, "set-up: no confirmation")

    def state(room: str) -> tuple[str | None, list[int]]:
        roles = {it["account"]: it["role"] for it in ada.insist("members", room=room)[1].get("members", [])}
        return roles.get(bob.id), [it.insist("send", room=room, text="hello")[0] for it in (bob, cy)]

    due = [("moderator", [200, 403])] * 2
    within(10, lambda: [*map(state, rooms)] == due)
    states = [*map(state, rooms)]
    finish(states == due, f"Bob's roles, and what his and Cy's sends get: {states}")
