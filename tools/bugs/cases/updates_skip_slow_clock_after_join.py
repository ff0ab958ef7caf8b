"""`updates` takes a message from a slow clock for history, if it comes after a join but before the node has read the room.

Bob's node is killed just after his join, and Ada then writes with a clock that is an hour behind. --control: her clock is right.
"""

import time

from ..drivers.clocks import Clock
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    clock = Clock(net.folder)
    clock.set(0 if CONTROL else -3600)
    net.start(3)
    slow, far = net.launch("slow", env=clock.env), net.launch("far", rtt="400ms")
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
