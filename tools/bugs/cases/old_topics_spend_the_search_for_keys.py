"""After a lost data folder, a keyed retry doubles behind 100 KB, because other topics have an hour-old history.

1. Thirty topics get 300 KB each, and an hour passes by a step of all clocks.
2. A keyed publish in "jobs" is followed by 100 KB. Its relay loses its data folder.
3. Each of the thirty gets a new keyed publish. Then the one in "jobs" is retried.

README, "Retries", lists when such a retry can double, and this is not among them.
Cause: `read_sent` in crates/sessions/src/lost_keys.rs reads and counts a whole first page of each topic, though none of it is
within the time of retries. That spends `MAX_BYTES.1`, and leaves "jobs" `LEAST_BYTES`.

--control: the retry comes before the thirty.
"""

import shutil

from ..drivers.clocks import Clock
from ..drivers.history import fill, whole
from ..drivers.network import Network
from ..drivers.steps import CONTROL, assume, finish, within

TOPICS = [f"t{number}" for number in range(30)]

with Network() as net:
    clock = Clock(net.folder)
    *stores, relay = net.start(3, 1, irc=False, env=clock.env)

    def publish(topic: str) -> None:
        assume(within(30, lambda: relay.publish(topic, "pay 5", "one")[0] == 201, step=1), f"{topic} refuses")

    fill(stores, TOPICS, 30 * len(TOPICS), 10_000)
    clock.set(3600)
    assume(within(30, lambda: relay.publish("warm", "up")[0] == 201, step=1), "the step stops publishes")
    publish("jobs")
    fill([relay], ["jobs"], 100, 1000)
    relay.crash()
    shutil.rmtree(relay.data)
    assume(within(40, relay.start().ready), "the relay did not come back")
    for topic in ["jobs", *TOPICS] if CONTROL else [*TOPICS, "jobs"]:
        publish(topic)
    copies = sum(it["text"] == "pay 5" for it in whole(stores, "jobs"))
    finish(copies == 1, f"history has the keyed message {copies} times")
