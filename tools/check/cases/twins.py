"""A copy of a store's folder runs beside the store. Pages may be refused, but none may lack a message."""

import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from ..network import Network
from ..record import Node
from .stage import Stage, launch, log, page, publish

TOPICS = 4


def chatter(nodes: list[Node], seconds: float, acknowledged: dict[str, set[str]], counts: Counter[str]) -> None:
    """Each node has a writer and a reader for each topic."""
    deadline = time.time() + seconds

    def write(node: Node, topic: str) -> None:
        while time.time() < deadline:
            if body := publish(node, topic)[1]:
                acknowledged[topic].add(body["id"])
            time.sleep(1.5)

    def read(node: Node, topic: str) -> None:
        while time.time() < deadline:
            due = set(acknowledged[topic])
            if (body := page(node, topic)) and body["older"] is None:
                counts["pages"] += 1
                counts[node.name] += not due <= {message["id"] for message in body["messages"]}
            time.sleep(0.5)

    with ThreadPoolExecutor(2 * len(nodes) * len(acknowledged)) as pool:
        for user in [pool.submit(act, node, it) for act in (write, read) for node in nodes for it in acknowledged]:
            user.result()


def run_twice(stage: Stage, stores: int, apart: bool) -> Iterator[str]:
    """If `apart`, the two cannot reach each other, and then each in turn is cut off with one relay."""
    network = stage.found(stores, "relay", "relay")
    network.add_twin(network.nodes[stores - 1])
    launch(network)
    acknowledged: dict[str, set[str]] = {f"topic{number}": set() for number in range(TOPICS)}
    counts: Counter[str] = Counter()
    chatter(network.nodes[:-1], 3, acknowledged, counts)
    store, twin = network.copy_to_twin()
    network.block([twin], [store] if apart else [])
    network.start([twin])
    for lonely in [store, None, twin, None, store] if apart else [None]:
        separate(network, lonely, store, twin, apart)
        chatter(network.nodes, 20, acknowledged, counts)
    pages = counts.pop("pages")
    stage.figures.append(f"{sum(map(len, acknowledged.values()))} messages, {pages} complete pages")
    if stale := +counts:
        yield f"{stale.total()} of {pages} complete pages lack an acknowledged message: {dict(stale)}"
    if not apart and "ERROR" not in log(network, store) + log(network, twin):
        yield "neither process logs an error"


def separate(network: Network, lonely: Node | None, store: Node, twin: Node, apart: bool) -> None:
    network.heal()
    if lonely:
        network.cut([lonely, network.of("relay")[-1]])
    elif apart:
        network.block([twin], [store])


def a_twin_among_three(stage: Stage) -> Iterator[str]:
    return run_twice(stage, 3, apart=False)


def a_twin_among_three_across_partitions(stage: Stage) -> Iterator[str]:
    return run_twice(stage, 3, apart=True)


def a_twin_among_four_across_partitions(stage: Stage) -> Iterator[str]:
    return run_twice(stage, 4, apart=True)


def a_twin_among_five_across_partitions(stage: Stage) -> Iterator[str]:
    return run_twice(stage, 5, apart=True)


CASES = [
    a_twin_among_three,
    a_twin_among_three_across_partitions,
    a_twin_among_four_across_partitions,
    a_twin_among_five_across_partitions,
]
