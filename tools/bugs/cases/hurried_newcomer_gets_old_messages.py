"""A new stream beside a feed that is behind gives messages from before it began.

1. Each store has `uplink = "4Mbit/s"`. A relay has one subscriber of a topic.
2. A user publishes 120 messages of 50 kB. All are acknowledged, and the feed needs some twelve seconds to bring them.
3. Three seconds after the last receipt, a second subscriber joins on that relay, with no cursor.

Promise (P95): a new stream gives nothing from before it began.
A newcomer who resumed from a page's `newer` in place of waiting would get them.

A subscriber who is refused tries again. --control: the relay has no earlier subscriber.
"""

import time

from ..drivers.network import Network
from ..drivers.steps import CONTROL, assume, finish, say, within

with Network() as net:
    net.start(5, size="20GB", irc=False, edit=lambda it: f'uplink = "4Mbit/s"\n{it}')
    writer, reader = net.start(0, 2, irc=False)
    time.sleep(5)
    first = [] if CONTROL else reader.listen("t")
    time.sleep(1)
    for _ in range(120):
        assume(writer.publish("t", "old".ljust(50_000))[0] == 201, "a publish was refused")
    time.sleep(3)
    say(f"the first subscriber has had {len(first)}")
    status, second = reader.try_to_listen("t")
    for _ in range(10):
        if status == 503:
            status, second = reader.try_to_listen("t")
    assume(status == 200, f"the second subscriber gets {status}")
    say("the second has begun")
    assume(writer.publish("t", "new")[0] == 201, "a publish was refused")
    assume(within(60, lambda: any(it["text"] == "new" for it in second)), "the new message did not come")
    assume(CONTROL or within(60, lambda: len(first) > 120), "the first subscriber did not catch up")
    old = sum(it["text"] != "new" for it in second)
    finish(not old, f"a new stream gave {old} messages that were acknowledged before it was asked for")
