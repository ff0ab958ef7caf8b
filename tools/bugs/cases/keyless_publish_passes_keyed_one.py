"""A stream swaps a user's messages with no fault, if the first has a key and the second takes another connection.

1. The sender's node has a disk whose syncs take 30 ms.
2. A user publishes 1 with a key on a WebSocket, and 10 ms later 2 with none, on a second one.
3. Both are acknowledged at their first tries, and history has 1, 2. A stream gives 2, 1.

Promise (P191; docs/internals/streams.md): a stream gives a user's messages from one node in history's order, whether or not
the user waits between them. Only one whose try has failed can be passed.
Cause: 1 is stamped, and then waits for its key's sync before it joins its line. `behind_disk`
(crates/sessions/src/publishing.rs) is a session's, so 2 joins first, and 1 names it as its predecessor.

--control: both go over one connection.
"""

import time

from ..drivers.history import whole
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import User
from ..drivers.programs import library
from ..drivers.steps import CONTROL, assume, finish, within
from ..drivers.websocket import Socket

TOPICS = [f"t{number}" for number in range(10)]

with Network() as net:
    *stores, reader = net.start(5, 1, irc=False)
    writer = net.launch("writer", irc=False, env={"LD_PRELOAD": library(net.folder, "slow_sync.c"), "SYNC_MS": "30"})
    ready(writer)
    assume(within(30, lambda: writer.publish("warm", "up", "key")[0] == 201), "the writer cannot publish")
    ada = User(writer, "ada")
    first = Socket(ada)
    second = first if CONTROL else Socket(ada)
    streams = [reader.listen(topic) for topic in TOPICS]
    for topic in TOPICS:
        first.send(type="publish", tag=1, topic=topic, text="1", key="one")
        time.sleep(0.01)
        second.send(type="publish", tag=2, topic=topic, text="2")
        assume(all(it.answer()["type"] == "published" for it in (first, second)), "a publish was refused")
    assume(within(20, lambda: all(len(it) == 2 for it in streams)), "a stream lacks a message")
    stored = ["".join(it["text"] for it in whole([reader], topic)) for topic in TOPICS]
    given = ["".join(it["text"] for it in heard) for heard in streams]
    assume("12" in stored, f"history has {stored}")
    swapped = sum(it == ("12", "21") for it in zip(stored, given, strict=True))
    finish(not swapped, f"{swapped} of {len(TOPICS)} streams swapped a user's messages: {' '.join(given)}")
