"""Failures after which the network must serve again with no operator."""

import signal
import time
from collections.abc import Callable, Iterator

from ..network import Network
from .stage import Stage, call, fill, holes, launch, serves, until


def after_a_death(stage: Stage, stores: int, pause: float, restart: Callable[[Network], None]) -> Iterator[str]:
    network = stage.found(stores, "relay")
    launch(network)
    relay = network.nodes[-1]
    sent = fill(relay, 20, 5)
    network.kill([network.nodes[stores - 1]])
    network.wait(pause, pause)
    restart(network)
    started = time.time()
    yield from serves(relay, 10)
    stage.figures.append(f"served again after {time.time() - started:.1f} s")
    yield from holes([relay], sent | fill(relay, 20, 1))


def restart_two(network: Network) -> None:
    network.kill(network.nodes[:2], signal.SIGTERM)
    network.start(network.nodes[:2])


def cut_the_power(network: Network) -> None:
    stores = network.up("store")
    network.cut_power(stores)
    network.start(stores)


def two_restart_after_one_of_five_died(stage: Stage) -> Iterator[str]:
    return after_a_death(stage, 5, 15, restart_two)


def all_lose_power_after_one_of_five_died(stage: Stage) -> Iterator[str]:
    return after_a_death(stage, 5, 20, cut_the_power)


def all_lose_power_after_one_of_four_died(stage: Stage) -> Iterator[str]:
    return after_a_death(stage, 4, 20, cut_the_power)


def one_store_has_another_grid(stage: Stage) -> Iterator[str]:
    network = stage.found(8, "relay", cells=2)
    config = network.config(network.nodes[4])
    config.write_text(config.read_text().replace("cells = 2", "cells = 8"))
    launch(network)
    yield from holes(network.nodes, fill(network.nodes[8], 40, 2) | fill(network.nodes[4], 40, 2))


def a_failing_disk_is_named(stage: Stage) -> Iterator[str]:
    network = stage.found(5, "relay")
    network.preload("over_quota")
    launch(network)
    store, relay = network.nodes[0], network.nodes[5]
    (network.data(store) / "quota").touch()
    sent = fill(relay, 40, 2)
    if not until(3, lambda: "disk" in call(store, "/v1/health")[0].reason):
        yield f"its health is {call(store, '/v1/health')[0]}"
    (network.data(store) / "quota").unlink()
    if not until(20, lambda: call(store, "/v1/health")[0].status == 200):
        yield "it is not ready 20 s after its disk was mended"
    yield from holes(network.nodes, sent)


CASES = [
    two_restart_after_one_of_five_died,
    all_lose_power_after_one_of_five_died,
    all_lose_power_after_one_of_four_died,
    one_store_has_another_grid,
    a_failing_disk_is_named,
]
