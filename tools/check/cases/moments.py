"""One bad moment must not stick."""

import shutil
from collections.abc import Iterator

from .stage import DAY, Stage, fill, holes, launch, log, publish, serves, until


def a_clock_is_an_hour_ahead_for_one_publish(stage: Stage) -> Iterator[str]:
    network = stage.found(3, "relay")
    launch(network)
    for node in (network.nodes[3], network.nodes[0]):
        network.set_clock(node, 3600)
        publish(node, "again")
        network.set_clock(node, 0)
        yield from serves(node, 15)


def a_founders_clock_is_two_days_ahead(stage: Stage) -> Iterator[str]:
    network = stage.found(5, "relay")
    network.set_clock(network.nodes[0], 2 * DAY)
    launch(network)
    relay = network.nodes[5]
    network.set_clock(network.nodes[0], 0)
    for pause in (5, 0, 5):
        for store in network.of("store"):
            network.kill([store])
            network.start([store])
            network.wait(pause, pause)
        yield from serves(relay, 30)
    yield from holes(network.nodes, fill(relay, 20, 1))


def a_store_starts_on_another_networks_folder(stage: Stage) -> Iterator[str]:
    ours, theirs = stage.found(3), stage.found(3)
    launch(theirs)
    fill(theirs.nodes[0], 1, 1)
    theirs.stop()
    store = ours.nodes[0]
    shutil.rmtree(ours.data(store), ignore_errors=True)
    shutil.copytree(theirs.data(theirs.nodes[0]), ours.data(store))
    ours.start([store])
    if not until(10, lambda: ours.running[store.name].poll()):
        yield "it runs on that folder"
    elif "another network" not in log(ours, store):
        yield f"it stopped without naming the cause: {log(ours, store)[-200:]}"


CASES = [
    a_clock_is_an_hour_ahead_for_one_publish,
    a_founders_clock_is_two_days_ahead,
    a_store_starts_on_another_networks_folder,
]
