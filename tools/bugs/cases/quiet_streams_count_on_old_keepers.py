"""An upgraded node's quiet streams lack acknowledged messages, and say nothing, if their keepers still run 0.4.0.

1. Nine of twelve stores run 0.4.0, and the others 0.5.0. A relay is upgraded from 0.5.0 to this build.
2. It turns the nine away, but reaches them through the other three. So it is ready, and serves publishes and pages.
3. Its user follows 160 topics, and each gets one message. Some never come, and their streams give no notice.

Promise: a stream misses nothing (P27), one that is held up says so (P30), and a feature is used only where all keepers have it
(P256). The changelog asks for all nodes to run 0.5.0 first, but they are other operators'.
Cause: `can_ring` (crates/mesh/src/streams/surroundings.rs) no longer asks whether the keepers have `Abilities::BELLS`.
Turning a release away ends only the links to it, and its stores stay keepers.

--control: the relay stays on 0.5.0.
"""

import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.programs import BINARY, last_release, old_release
from ..drivers.steps import CONTROL, assume, each, finish, say, within

TOPICS = [f"t{n}" for n in range(160)]

with Network(program=last_release()) as net:
    for number in range(12):
        net.program = last_release() if number < 3 else old_release()
        net.launch(f"store{number}", "20GB", irc=False)
        time.sleep(0.5)
    net.program = last_release()
    writer, reader = net.start(0, 2, irc=False)
    ready(*net.nodes)
    reader.stop()
    reader.program = last_release() if CONTROL else BINARY
    ready(reader.start())
    time.sleep(10)
    streams = each(reader.listen, TOPICS)
    time.sleep(15)
    assume(all(each(lambda topic: writer.publish(topic, "hello")[0] == 201, TOPICS)), "a publish was refused")
    within(40, lambda: all(streams))
    silent = [topic for topic, heard in zip(TOPICS, streams, strict=True) if not heard]
    say("the relay's health is", reader.health())
    assume(all(reader.page(topic)[1].get("messages") for topic in silent), "the relay cannot read the history")
    finish(not silent, f"40 s after their receipts, {len(silent)} of {len(TOPICS)} streams lack their message")
