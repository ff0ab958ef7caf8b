"""A stream that began between two tries never gets the message, if the client gave the first up before its node did.

1. The sender's node hears nothing for 3 s. A user publishes with a key, and gives up after 3 s, as her client's timeout says.
2. Halfway through that, a stream begins on another node.
3. She retries. The line returns, and the retry is acknowledged. The stream gives her next message, and never that one.

Promise: a retry reaches streams that began between its tries (P190), and a stream misses nothing that is published after its
headers (P27). Release 0.5.0 sends the retry, and the stream gets it.
Cause: `Lines::add` (crates/mesh/src/lines/mod.rs) makes a retry a sharer of the try that is under way, however old that is.

--control: the line stays down until the node has given the first try up too.
"""

import time

from ..drivers.api import topic_path
from ..drivers.network import Network
from ..drivers.steps import CONTROL, assume, background, each, finish, say, within

TOPICS = [f"t{number}" for number in range(10)]

with Network() as net:
    *stores, writer, reader = net.start(5, 2, irc=False)
    assume(within(30, lambda: all(writer.publish(it, "warm", "warm")[0] == 201 for it in TOPICS)), "no publish")
    time.sleep(7)

    def send(topic: str, timeout: float) -> int:
        return writer.call("POST", topic_path(topic, "messages"), "one", {"Idempotency-Key": "key"}, timeout)[0]

    net.cut([writer], "from ")
    time.sleep(0.3)
    first = background(each, lambda topic: send(topic, 12 if CONTROL else 3), TOPICS)
    time.sleep(1.5)
    streams = [reader.listen(topic) for topic in TOPICS]
    first.join()
    net.heal()
    answers = each(lambda topic: send(topic, 12), TOPICS)
    say(f"the retries got {answers}")
    acked = [it for it, status in zip(streams, answers, strict=True) if status == 201]
    assume(acked, "no retry was acknowledged")
    assume(all(writer.publish(topic, "two")[0] == 201 for topic in TOPICS), "a publish was refused")
    assume(within(20, lambda: all("two" in [it["text"] for it in heard] for heard in streams)), "a stream has stopped")

    def lacking() -> int:
        return sum("one" not in [it["text"] for it in heard] for heard in acked)

    within(60, lambda: not lacking())
    finish(
        not lacking(), f"{lacking()} of {len(acked)} streams lack an acknowledged retry that was sent after they began"
    )
