"""An acknowledged `leave` holds.

Ada, on a slow line, removes Bob, a moderator, without `undo`. While that is under way he removes Cy, and she leaves. His removal of
her is then void, and the private room lists her as a member for good. --control: Ada calls after the others.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, slept

with Network() as net:
    *_, here = net.start(3, 1)
    far = net.launch("far", rtt="1200ms")
    ready(far)
    ada, bob, cy = Person(far, "ada"), Person(here, "bob"), Person(here, "cy")
    room = ada.do("create", name="Garden")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    cy.do("join", link=link)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    time.sleep(4)
    with ThreadPoolExecutor() as pool:
        call = pool.submit(lambda: slept(4 * CONTROL) and ada.do("remove", room=room, who=bob.id))
        time.sleep(0.8)
        need(bob.ask("remove", room=room, who=cy.id)[0] == 200, "set-up: the calls did not cross")
        time.sleep(0.15)
        cy.do("leave", room=room)
        call.result()
    time.sleep(15)
    role = ada.roles(room).get(cy.id)
    ada.do("send", room=room, text="after she left")
    print(f"with the old link her join gets {cy.insist('join', link=link)[0]}")
    page = cy.ask("messages", room=room)[1]
    print(f"she reads {[it['text'] for it in page.get('messages', [])]}")
    finish(role is None, f"after her leave she has the role {role}")
