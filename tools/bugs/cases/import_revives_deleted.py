"""After `import` of a dead store's folder, rooms' deleted messages show again.

One of six stores is stopped, and its folder is imported at once, before repair has made third copies. The import keeps what then has two
for a new retention. A message and its deletion are in different topics, so for some rooms it renews only the message. Once the deletion has
expired, whoever joins the room is shown the message. The retention is 60 s, and all clocks are right.

--old: the other stores run 0.4.0. --control: the store is stopped, and nothing is imported.
"""

import os
import sys
import time

from founded import network, ready
from harness import each, ledgerpost, need
from leads_net import CONTROL, Person, finish, start
from room import enter

enter()
with network() as net:
    edit = lambda text: text.replace("\n[store]\n", '\n[store]\nretention = "60s"\n')
    *stores, one, two = start(net, 6, 2, edit=edit, program="--old" in sys.argv and os.environ["LEDGERPOST_OLD"])
    for node in (stores[1], one, two) if "--old" in sys.argv else ():
        node.stop()
        node.program = None
        node.start()
        ready(node)
    ada, bob, cy = Person(one, "ada", rate=1000), Person(one, "bob", rate=1000), Person(two, "cy", rate=1000)
    texts = lambda person, room: [it["text"] for it in person.messages(room)]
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
