"""After `import` of a dead store's folder, rooms' deleted messages show again.

One of six stores is stopped, and its folder is imported at once, before repair has made third copies. The import keeps what then has two
for a new retention. A message and its deletion are in different topics, so for some rooms it renews only the message. Once the deletion has
expired, whoever joins the room is shown the message. The retention is 60 s, and all clocks are right.

--old: the other stores run 0.5.0. --control: the store is stopped, and nothing is imported.
"""

import sys
import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person, User
from ..drivers.programs import BINARY, ledgerpost, old_release
from ..drivers.steps import CONTROL, each, finish, need, need_own_namespaces

need_own_namespaces()
with Network() as net:

    def edit(text: str) -> str:
        return text.replace("\n[store]\n", '\n[store]\nretention = "60s"\n')

    *stores, one, two = net.start(6, 2, edit=edit, program=old_release() if "--old" in sys.argv else BINARY)
    for node in (stores[1], one, two) if "--old" in sys.argv else ():
        node.stop()
        node.program = BINARY
        node.start()
        ready(node)
    ada, bob, cy = Person(one, "ada", rate=1000), Person(one, "bob", rate=1000), Person(two, "cy", rate=1000)

    def texts(person: User, room: str) -> list[str]:
        return [it["text"] for it in person.messages(room)]

    time.sleep(5)
    links = {}
    for number in range(24):
        room = ada.do("create", name="Garden", kind=("public", "private")[number % 2])["room"]
        links[room] = ada.do("link", room=room)["link"]
        bob.do("join", link=links[room])
        ada.do("delete", room=room, message=bob.do("send", room=room, text="abuse")["id"])
    deleted = time.monotonic()

    time.sleep(40)
    for room in links:
        bob.do("send", room=room, text="harmless")
        need(texts(ada, room) == ["harmless"], "set-up: the deletion does not hold")
    stores[5].stop()
    if not CONTROL:
        done = ledgerpost("import", stores[5].data, "--config", stores[1].config)
        need(done.returncode == 0, f"set-up: {done.stderr}")
        print(done.stdout.strip())

    time.sleep(max(0, deleted + 75 - time.monotonic()))
    each(lambda link: cy.do("join", link=link), links.values(), threads=4)
    time.sleep(6)
    shown = [texts(cy, room) for room in links]
    need(all("harmless" in it for it in shown), "set-up: the newcomer lacks the history")
    back = sum("abuse" in it for it in shown)
    finish(not back, f"a newcomer is shown the deleted message in {back} of {len(links)} rooms")
