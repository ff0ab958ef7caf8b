"""A new user must not get the account of a revoked one of that name, though the data folder was lost.

Bob has a private room, and is revoked. The operator makes a backup after that, and restores it with an empty data folder. He adds
another Bob before the node has reached the network, as the manual allows. That one reads the first one's room, and keeps it for good.
With --control he adds him once the node is ready.
"""

import signal
import time

from ..drivers.backups import back_up, confirm, restore
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    others = net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    bob = User(relay, "bob")
    room = bob.do("create", name="Private", kind="private")["room"]
    bob.do("send", room=room, text="for the first Bob only")
    assume(relay.cli("user", "revoke", "bob").returncode == 0, "he was not revoked")
    time.sleep(3)
    relay.stop()
    restore(relay, back_up(relay, "backup"), empty_data=True)

    def add() -> User:
        done = relay.cli("user", "add", "bob")
        assume(done.returncode == 0, f"no second Bob: {done.stderr}")
        return User(relay, "bob", done.stdout.strip())

    for it in others:
        it.child.send_signal(signal.SIGSTOP)
    relay.start()
    assume(within(20, lambda: relay.cli("user", "list").returncode == 0), "the node did not start")
    second = None if CONTROL else add()
    for it in others:
        it.child.send_signal(signal.SIGCONT)
    assume(within(60, lambda: relay.publish("t", "x")[0] == 201), "the node did not come back")
    second = second or add()
    confirm(relay)
    texts = second.texts(room, limit=100) if second.caught_up()["rooms"] else []
    finish(not texts, f"the second Bob reads {texts}")
