"""Promise 1 against wrong clocks, wrong configs and stores that discard."""

import signal
import time
from collections.abc import Iterator

from .listeners import Listener
from .stage import DAY, Stage, call, fill, holes, launch, page, publish, too_few_copies, until


def stepped_clocks(stage: Stage, count: int) -> Iterator[str]:
    network = stage.found(3, "relay")
    launch(network)
    sent = fill(network.nodes[3], 10, 20)
    for seconds in (40 * DAY, 0):
        for store in network.nodes[:count]:
            network.set_clock(store, seconds)
        network.wait(8, 8)
        yield from holes(network.nodes, sent, may_refuse=bool(seconds))
    yield from too_few_copies(network.stop(), sent)


def one_clock_steps_40_days(stage: Stage) -> Iterator[str]:
    return stepped_clocks(stage, 1)


def three_clocks_step_40_days(stage: Stage) -> Iterator[str]:
    return stepped_clocks(stage, 3)


def short_retention(stage: Stage, stores: int) -> Iterator[str]:
    network = stage.found(stores, "relay")
    network.configure(network.nodes[:1], "store", 'retention = "10s"')
    launch(network)
    sent = fill(network.nodes[-1], 20, 10)
    network.wait(25, 25)
    network.kill(network.nodes[:1])
    network.start(network.nodes[:1])
    network.await_health(network.nodes)
    network.wait(25, 25)
    yield from holes(network.nodes, sent)
    yield from too_few_copies(network.stop(), sent)


def one_of_three_has_a_short_retention(stage: Stage) -> Iterator[str]:
    return short_retention(stage, 3)


def one_of_five_has_a_short_retention(stage: Stage) -> Iterator[str]:
    return short_retention(stage, 5)


def a_store_discards_after_90_s(stage: Stage) -> Iterator[str]:
    """The network keeps messages for 8 minutes, which shortens the audits' patience to one."""
    network = stage.found(5, "relay")
    cheat, *fellows, relay = network.nodes
    network.configure(fellows, "store", 'retention = "480s"')
    # The first makes release 0.1.0 discard, and the second any later one.
    network.configure([cheat], "store", 'retention = "90s"')
    (network.out / cheat.name / "forgets-after.json").write_text("90")
    launch(network)
    sent = fill(relay, 40, 5)
    network.wait(420, 420)
    accounts = [it for node in fellows for it in call(node, "/v1/peers")[1]["peers"] if it["id"] == cheat.id]
    if not any(account["blamed"] for account in accounts):
        yield f"no fellow blames it: {[account['standing'] for account in accounts]}"
    yield from holes([relay], sent)
    network.kill([cheat])
    yield from too_few_copies(network.stop(), sent)


def a_cursor_outlives_its_messages(stage: Stage) -> Iterator[str]:
    network = stage.found(3, "relay")
    network.configure(network.of("store"), "store", 'retention = "10s"')
    launch(network)
    relay = network.nodes[3]
    fill(relay, 1, 1)
    cursor = page(relay, "topic0")["newer"]
    yield from holes([relay], fill(relay, 1, 20))
    if not until(40, lambda: not page(relay, "topic0")["messages"]):
        yield "a network whose stores all have a short retention expires nothing"
    if not page(relay, "topic0", after=cursor).get("expired"):
        yield "a page does not say that unread messages have expired"
    with Listener(relay, "topic0", "events", cursor) as stream:
        publish(relay, "topic0")
        if not until(10, lambda: stream.first("expired")):
            yield "a stream does not say that unread messages have expired"


def a_quota_fails_every_write(stage: Stage) -> Iterator[str]:
    network = stage.found(3, "relay")
    network.preload("over_quota")
    network.configure(network.of("store"), "store", 'retention = "30s"')
    launch(network)
    store = network.nodes[0]
    fill(network.nodes[3], 10, 20, bytes(20_000))
    network.wait(5, 5)
    (network.data(store) / "quota").touch()
    time.sleep(60)
    network.kill([store], signal.SIGTERM)
    if (held := sum(file.stat().st_size for file in network.data(store).glob("log/*.log"))) > 1_000_000:
        yield f"35 s after its messages expired, a store that is over its quota still holds {held} bytes"


CASES = [
    a_store_discards_after_90_s,
    one_clock_steps_40_days,
    three_clocks_step_40_days,
    one_of_three_has_a_short_retention,
    one_of_five_has_a_short_retention,
    a_cursor_outlives_its_messages,
    a_quota_fails_every_write,
]
