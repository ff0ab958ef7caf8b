"""Eight busy topics, each with 600 messages in the last seconds. One store of five is killed, the publishes end,
and only then does a reader open a new stream on each. It must give no message from before it began.

--control kills no store."""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.steps import CONTROL, each, need, within

TOPICS = [f"t{n}" for n in range(8)]

with cluster("--nodes 7 --stores 5") as net:
    writer, reader = net.relays
    time.sleep(15)
    answers = each(lambda n: writer.publish(TOPICS[n % 8], "old")[0], range(8 * 600), threads=8)
    need(set(answers) == {201}, "set-up: a publish was refused")
    if not CONTROL:
        net.stores[0].kill()
    time.sleep(3)
    streams = [reader.listen(topic) for topic in TOPICS]
    for second in range(30):
        need(all(writer.publish(topic, "new")[0] == 201 for topic in TOPICS), "set-up: a publish was refused")
        time.sleep(1)

    def count(text: str) -> list[int]:
        return [sum(it.get("text") == text for it in heard) for heard in streams]

    need(within(20, lambda: set(count("new")) == {30}), f"set-up: the streams gave {count('new')} new messages")
    print(f"new streams gave {sum(count('old'))} messages from before they began: {count('old')}")
    sys.exit(any(count("old")))
