"""A small network, and what a user or an operator does with it."""

import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from .. import api
from ..network import Network
from ..record import Call, Node

DAY = 86_400
# The topic of each acknowledged message, by its id.
Sent = dict[str, str]


def until(seconds: float, holds: Callable[[], object]) -> bool:
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.25)
    return True


def call(node: Node, path: str, body: bytes | None = None) -> tuple[Call, Any]:
    connection = api.Connection(node)
    try:
        return connection.call(path, body)
    finally:
        connection.http.close()


def publish(node: Node, topic: str, payload: bytes = b"hello") -> tuple[Call, Any]:
    return call(node, api.topic_path(topic, "messages"), payload)


def page(node: Node, topic: str, **query: str) -> Any:
    """None if it was refused."""
    return call(node, api.topic_path(topic, "messages?" + urlencode({"limit": 500, **query})))[1]


def walk(node: Node, topic: str, direction: str, cursor: str | None) -> set[str]:
    """The ids of all messages `before` or `after` the cursor."""
    seen: set[str] = set()
    while cursor:
        if not (body := page(node, topic, **{direction: cursor})):
            raise RuntimeError(f"{node.name} refused a page after {len(seen)} messages")
        seen.update(message["id"] for message in body["messages"])
        cursor = body["older"] if direction == "before" else body["more"] and body["newer"]
    return seen


def fill(node: Node, topics: int, each: int, payload: bytes = b"hello") -> Sent:
    names = [f"topic{number}" for number in range(topics)] * each
    with ThreadPoolExecutor(8) as pool:
        answers = list(pool.map(lambda topic: publish(node, topic, payload), names))
    if failed := [answer for answer, body in answers if not body]:
        raise RuntimeError(f"{len(failed)} publishes failed: {failed[0].reason}")
    return {body["id"]: topic for (_, body), topic in zip(answers, names, strict=True)}


def holes(nodes: Iterable[Node], sent: Sent, may_refuse: bool = False) -> Iterator[str]:
    for node in nodes:
        with ThreadPoolExecutor(20) as pool:
            topics = set(sent.values())
            pages = dict(zip(topics, pool.map(page, [node] * len(topics), topics), strict=True))
        seen = {message["id"] for body in pages.values() if body for message in body["messages"]}
        if lacking := sum(id not in seen for id, topic in sent.items() if pages[topic]):
            yield f"complete pages through {node.name} lack {lacking} of {len(sent)} acknowledged messages"
        if not may_refuse and not all(pages.values()):
            yield f"{node.name} refused a page"


def too_few_copies(listings: list[Path], sent: Sent) -> Iterator[str]:
    copies = Counter(id for listing in listings for id in set(listing.read_text().split()))
    if short := sum(copies[id] < 3 for id in sent):
        yield f"{short} of {len(sent)} messages are on fewer than three disks"


def serves(node: Node, within: float) -> Iterator[str]:
    if not until(within, lambda: publish(node, "again")[1]):
        yield f"after {within} s, {node.name} still refuses publishes: {publish(node, 'again')[0].reason}"


class Quiet(Network):
    def tell(self, text: str) -> None:
        """Cases run side by side, so only their verdicts are printed."""


class Stage:
    def __init__(self, binary: Path, old: Path | None, out: Path) -> None:
        self.binary, self.old, self.out = binary, old, out
        self.networks: list[Network] = []
        self.figures: list[str] = []

    def found(self, stores: int, *others: str, cells: int | None = None) -> Network:
        folder = self.out / f"network{len(self.networks)}"
        self.networks.append(Quiet(self.binary, folder, 1, ["store"] * stores + list(others), cells))
        return self.networks[-1]

    def close(self) -> None:
        for network in self.networks:
            network.cut_power([node for node in network.nodes if node.name in network.running])
            network.claim.close()


def launch(network: Network) -> None:
    """Starts all but a twin, and waits until the directory has settled."""
    for node in network.nodes:
        if node.honest or node.adversary:
            network.start([node])
            network.wait(0.5, 0.5)
    network.await_health(network.up("relay"))
    network.wait(6, 6)
    network.await_health(network.up("relay"))


def log(network: Network, node: Node) -> str:
    return (network.out / node.name / "node.log").read_text()
