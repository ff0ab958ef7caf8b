"""A new user must not get the account of a revoked one of that name, though the data folder was lost.

Bob has a private room, and is revoked. The operator makes a backup after that, and restores it with an empty data folder. He adds
another Bob before the node has reached the network, as the manual allows. That one reads the first one's room, and keeps it for good.
With --control he adds him once the node is ready.
"""

import signal
import sys
import time

from operator_rooms import User, back_up, confirm, need, node, restore, stores, verdict
from ops import network, within

with network() as net:
    others = stores(net)
    relay = node(net, "relay")
    need(net.all_ready(), "the relay is not ready")
    bob = User(relay, "bob")
    room = bob.do("create", name="Private", kind="private")["room"]
    bob.do("send", room=room, text="for the first Bob only")
    need(relay.cli("user", "revoke", "bob").returncode == 0, "he was not revoked")
    time.sleep(3)
    relay.stop()
    restore(relay, back_up(relay, "backup"), empty_data=True)

    def add():
        done = relay.cli("user", "add", "bob")
        need(done.returncode == 0, f"no second Bob: {done.stderr}")
        return User(relay, "bob", done.stdout.strip())

    for it in others:
        it.child.send_signal(signal.SIGSTOP)
    relay.start()
    need(within(20, lambda: relay.cli("user", "list").returncode == 0), "the node did not start")
    second = None if "--control" in sys.argv else add()
    for it in others:
        it.child.send_signal(signal.SIGCONT)
    need(within(60, lambda: relay.publish("t", "x")[0] == 201), "the node did not come back")
    second = second or add()
    confirm(relay)
    texts = second.texts(room) if second.caught_up()["rooms"] else []
    verdict(texts, f"the second Bob reads {texts}")
