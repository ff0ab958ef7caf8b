"""`updates` takes a message from a slow clock for history, if it comes after a join but before the node has read the room.

Bob's node is killed just after his join, and Ada then writes with a clock that is an hour behind. --control: her clock is right.
"""

import time

from founded import network, ready
from harness import need, within
from leads_net import CONTROL, Person, add, finish, start
from suspects_drivers import Clock

with network() as net:
    clock = Clock(net.folder)
    clock.set(0 if CONTROL else -3600)
    start(net, 3)
    slow, far = add(net, "slow", env=clock.env), add(net, "far", rtt="400ms")
    ready(slow, far)
    ada, bob = Person(slow, "ada"), Person(far, "bob")
    room, cursor = ada.room("Garden", kind="public"), bob.do("me")["cursor"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    far.kill()
    time.sleep(1)
    ada.do("send", room=room, text="news")
    far.start()
    need(within(20, lambda: bob.messages(room)), "set-up: the message did not come")
    is_given = within(5, lambda: bob.do("updates", after=cursor)["messages"])
    finish(is_given, f"updates gave {int(is_given)} of 1 messages from after the join")
