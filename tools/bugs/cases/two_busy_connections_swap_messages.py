"""A stream swaps a user's messages with no fault and a sound disk, if two of her connections publish at once.

1. A user has two WebSockets. Each publishes bursts of 20 in one topic, with no key (--keys: the first gives keys).
2. All are acknowledged at their first tries. A stream gives them in another order than history.

Promise (P191; docs/internals/streams.md): a stream gives a user's messages from one node in history's order, whether or not
the user waits between them. Only one whose try has failed can be passed.
Cause: a publish gets its time in its session, and its place in the line at `flush_publishes`
(crates/sessions/src/publishing.rs). Another session can stamp and flush in between.

--control: both bursts go over one connection.
"""

import sys
from itertools import pairwise

from ..drivers.history import whole
from ..drivers.network import Network
from ..drivers.people import UNLIMITED, User
from ..drivers.steps import CONTROL, assume, finish, within
from ..drivers.websocket import Socket, frame

ROUNDS, BURST = 100, 20

with Network() as net:
    *stores, reader, writer = net.start(3, 2, irc=False)
    assume(within(30, lambda: writer.publish("warm", "up", "key")[0] == 201), "the writer cannot publish")
    ada = User(writer, "ada", rate=UNLIMITED)
    first = Socket(ada)
    sockets = [first, first if CONTROL else Socket(ada)]
    heard = reader.listen("talk")
    for turn in range(ROUNDS):
        bursts = [b"", b""]
        for number in range(2 * BURST):
            text, side = f"{turn}.{number}", number // BURST
            key = {"key": text} if "--keys" in sys.argv and side == 0 else {}
            bursts[side] += frame({"type": "publish", "tag": number + 1, "topic": "talk", "text": text, **key})
        for it, burst in zip(sockets, bursts, strict=True):
            it.link.sendall(burst)
        answers = [it.answer() for it in sockets for _ in range(BURST)]
        refused = [it for it in answers if it["type"] != "published"]
        assume(not refused, f"publishes were refused: {refused[:1]}")
    assume(within(20, lambda: len(heard) == 2 * BURST * ROUNDS), "the stream lacks a message")
    place = {it["id"]: number for number, it in enumerate(whole([reader], "talk"))}
    swaps = sum(place[one["id"]] > place[other["id"]] for one, other in pairwise(heard))
    finish(not swaps, f"the stream went back {swaps} times in history's order of {len(heard)} messages")
