"""Messages that `api.blocked` once hid stay hidden for good, if the block is lifted by a restart and not by SIGHUP.

The operator blocks Bob's account, and Bob's messages leave Ada's pages. The operator takes the entry out again and restarts the
node. Bob's new messages show, but his acknowledged earlier ones are in no whole page and no search, and SIGHUP does not help.

With --control the block is lifted by SIGHUP before the same restart.
"""

import os
import signal
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3") as net:
    here, there = net.relays
    ada, bob = Person(here, "ada", rate=UNLIMITED), Person(there, "bob", rate=UNLIMITED)
    room = ada.do("create", name="Garden", kind="public")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    sent = [bob.do("send", room=room, text=f"before {n}")["text"] for n in range(5)]
    need(within(10, lambda: ada.all_texts(room) == sent), "set-up: the messages did not come")

    config = here.config
    plain = config.read_text()
    need("accounts = []" in plain, "set-up: the config has no list of blocked accounts")
    config.write_text(plain.replace("accounts = []", f'accounts = ["{bob.id}"]'))
    os.kill(here.pid, signal.SIGHUP)
    need(within(10, lambda: ada.all_texts(room) == []), "set-up: the block did not apply")
    sent += [bob.do("send", room=room, text=f"during {n}")["text"] for n in range(5)]
    time.sleep(2)

    config.write_text(plain)
    if CONTROL:
        os.kill(here.pid, signal.SIGHUP)
        time.sleep(2)
    os.kill(here.pid, signal.SIGTERM)
    need(within(15, lambda: here.call("GET", "/v1/health", timeout=1)[0] == 0), "set-up: the node did not stop")
    time.sleep(2)
    here.start()
    need(within(30, here.ready), "set-up: the node did not come back")
    sent.append(bob.do("send", room=room, text="after")["text"])
    os.kill(here.pid, signal.SIGHUP)
    time.sleep(7)
    shown, found = ada.all_texts(room), ada.do("search", text="before")
    need("after" in shown, "set-up: Bob is still blocked")
    print(
        f"Ada's pages have {shown}; a search for 'before' finds {len(found['messages'])}, complete={found['complete']}"
    )
lost = len(set(sent) - set(shown))
print(f"missing_from_whole_pages={lost} of {len(sent)}")
sys.exit(lost > 0)
