"""Replaces a network's program one node at a time, under users who must notice nothing."""

import re
import signal
import threading
from collections.abc import Iterator
from pathlib import Path

from .cases.listeners import Listener
from .cases.stage import Sent, page, publish, too_few_copies, until, walk
from .network import Network
from .record import Node

TOPICS = [f"topic{number}" for number in range(20)]


class Users:
    """One at each node, who publishes and reads without retrying, and waits only while that node restarts."""

    def __init__(self, network: Network) -> None:
        self.sent: Sent = {}
        self.faults: list[str] = []
        self.turns = {node.name: threading.Lock() for node in network.nodes}
        self.done = threading.Event()

    def use(self, node: Node) -> None:
        while not self.done.wait(0.01):
            with self.turns[node.name]:
                self.act(node)

    def act(self, node: Node) -> None:
        topic = TOPICS[len(self.sent) % len(TOPICS)]
        answer, body = publish(node, topic)
        if body:
            self.sent[body["id"]] = topic
        else:
            self.faults.append(f"{node.name} refused a publish: {answer.reason}")
        if not page(node, topic, limit="5"):
            self.faults.append(f"{node.name} refused a page")


def roll(network: Network, users: Users, binary: Path, nodes: list[Node]) -> None:
    network.binary = binary
    for node in nodes:
        with users.turns[node.name]:
            network.kill([node], signal.SIGTERM)
            network.start([node])
            network.await_health([node])
        network.wait(1, 1)


def misses(stream: Listener, users: Users) -> Iterator[str]:
    """For a stream of the first topic."""
    due = {id for id, topic in users.sent.items() if topic == TOPICS[0]}
    if not until(20, lambda: due <= set(re.findall("[0-9a-f]{32}", str(stream.heard)))):
        yield "the stream lacks messages"


def losses(network: Network, relay: Node, users: Users) -> Iterator[str]:
    """Stops the network."""
    latest = {topic: page(relay, topic) for topic in TOPICS}
    held = {message["id"] for body in latest.values() for message in body["messages"]}
    held.update(*(walk(relay, topic, "before", body["older"]) for topic, body in latest.items()))
    if lost := users.sent.keys() - held:
        yield f"history lacks {len(lost)} messages"
    yield from too_few_copies(network.stop(), users.sent)
