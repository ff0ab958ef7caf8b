"""A stream keeps the order of a sender who waits for each acknowledgement, also across chapters (P73).

Nine stores, and a topic that has gone on in a chapter. The reader's node loses its packets for a moment, while Ada's "1"
is acknowledged. The three stores that hold it are then paused, and Ada's "2" goes to other keepers. The stream must hold "2"
until the three go on.

--control lets them go on as soon as "2" is acknowledged.
"""

import os
import signal
import sys
import time

from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.node import Node
from ..drivers.steps import CONTROL, need, within


def send(topic: str, text: str, seconds: float = 30) -> list[Node]:
    answers = []

    def acknowledged() -> bool:
        answers.append(writer.publish(topic, text, key=text))
        return answers[-1][0] == 201

    return [net.by_id[it] for it in answers[-1][1]["copies"]] if within(seconds, acknowledged) else []


def trial(topic: str) -> str | None:
    heard = reader.listen(topic)
    homes = set(net.homes(writer, topic))
    for n in range(40):
        fill([writer], [topic], 8, 4000)
        time.sleep(0.3)
        if len(homes.intersection(send(topic, f"probe {n}"))) < 2:
            break
    else:
        return None
    time.sleep(4)
    (reader.home / "blocked").write_text("".join(f"{it.address}\n" for it in net.nodes))
    time.sleep(0.2)
    holders = send(topic, "1")
    for store in holders:
        os.kill(store.pid, signal.SIGSTOP)
    (reader.home / "blocked").write_text("")
    sent = send(topic, "2")
    time.sleep(0 if CONTROL else 10)
    for store in holders:
        os.kill(store.pid, signal.SIGCONT)
    if not sent:
        return None

    def order() -> str:
        return "".join(it["text"] for it in heard if len(it["text"]) == 1)

    need(within(70, lambda: len(order()) == 2), f"set-up: the stream has only {order()!r}")
    time.sleep(5)
    return order()


settings = ['blocked = "blocked"', 'rtt = "40ms"', 'largest_chapter = "200kB"']
with Network(*(("impairment", it) for it in settings), bootstraps=3) as net:
    *_, writer, reader = net.grow(*["20GB"] * 9, None, None)
    time.sleep(4)
    orders = [order for n in range(3) if (order := trial(f"t{n}"))]
    need(orders, "set-up: no topic went on beside its paused chapter")
    print(f"{orders.count('21')} of {len(orders)} streams swapped two messages of one sender")
    sys.exit("21" in orders)
