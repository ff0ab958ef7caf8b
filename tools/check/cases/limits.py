"""Promise 4, counted in messages, and the other times that a user must be told something."""

import re
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from ..crowd import Crowd
from ..irc import Irc
from ..ledgers import OVERSHOOT
from ..network import RECORD, Network
from ..record import Node, Publish, read_record
from ..socket_users import Pipeline
from .listeners import PROTOCOLS, Listener
from .stage import Stage, launch, publish, until

RATE = 200


def offer(network: Network, rates: list[tuple[Node, float]], seconds: float, done: list[Listener]) -> list[Publish]:
    """Publishes on one topic, for `seconds` or until all of `done` are over their quota."""
    crowd, start = Crowd(network.nodes, ["busy"], network.journal, 1, 0, 1), time.time()
    with ThreadPoolExecutor(len(rates)) as pool:
        writers = [pool.submit(Pipeline(crowd, node, rate, 0).run) for node, rate in rates]
        until(seconds, lambda: done and all(listener.first("over_quota") for listener in done))
        crowd.stop_writing.set()
        for writer in writers:
            writer.result()
    publishes = read_record(network.out / "cluster.json", network.out / RECORD, []).all(Publish)
    return sorted((publish for publish in publishes if publish.start > start), key=lambda publish: publish.start)


def listen_to_the_limit(stage: Stage, network: Network) -> Iterator[str]:
    """The last node listens, and the three stores publish, so that their debts cancel."""
    node = network.nodes[-1]
    launch(network)
    with ExitStack() as open_:
        listeners = [open_.enter_context(Listener(node, "busy", it)) for it in PROTOCOLS]
        sent = offer(network, [(store, RATE / 3) for store in network.of("store")], 150, listeners)
    acknowledged = {publish.message: publish.end for publish in reversed(sent) if publish.message}.values()
    for listener in listeners:
        told, got = listener.first("over_quota"), listener.deliveries()
        missed = sum(max(got, default=0) < at < (told or time.time()) for at in acknowledged)
        stage.figures.append(f"{listener.protocol}: {len(got)} of {len(acknowledged)} came, and {missed} passed untold")
        if missed > OVERSHOOT:
            yield f"{listener.protocol} {'was told only after' if told else 'was never told of'} {missed} messages"
        elif not told:
            yield f"{listener.protocol} did not reach its limit, so the run shows nothing"


def a_listener_meets_its_limit_without_a_gift(stage: Stage) -> Iterator[str]:
    network = stage.found(3, "relay")
    for line in ("gift = 0", "opening_limit = 2000"):
        network.configure(network.nodes, "ledger", line)
    return listen_to_the_limit(stage, network)


def a_freeloader_listens(stage: Stage) -> Iterator[str]:
    return listen_to_the_limit(stage, stage.found(3, "freeloader"))


def a_listeners_node_is_cut_off(stage: Stage) -> Iterator[str]:
    network = stage.found(3, "relay")
    store, relay = network.nodes[0], network.nodes[3]
    launch(network)
    with ExitStack() as open_:
        listeners = [open_.enter_context(Listener(relay, "quiet", it)) for it in PROTOCOLS]
        network.wait(5, 5)
        network.cut([relay])
        cut = time.time()
        publish(store, "quiet")
        words = [(it, " notice #quiet " if it.protocol == "irc" else "interrupted") for it in listeners]
        until(30, lambda: all(listener.first(word) for listener, word in words))
        for listener, word in words:
            if told := listener.first(word):
                stage.figures.append(f"{listener.protocol} was told after {told - cut:.1f} s")
            else:
                yield f"{listener.protocol} says nothing in 30 s"
        network.heal()
        if not until(70, lambda: all(listener.deliveries() for listener in listeners)):
            yield "the message of the partition never came"


def cheat(stage: Stage, kind: str, overloaded: bool) -> Iterator[str]:
    network = stage.found(5, "relay", kind)
    *_, relay, node = network.nodes
    if overloaded:
        network.configure(network.of("store"), "impairment", 'request_time = "5ms"')
    launch(network)
    if overloaded:
        # Until it is cut off it is a newcomer, which is rightly shed.
        offer(network, [(node, RATE / 2)], 20, [])
    sent = offer(network, [(node, RATE), *([(relay, 3 * RATE)] if overloaded else [])], 45, [])
    refusals = Counter(publish.error for publish in sent if publish.node == node.name and not publish.message)
    stage.figures.append(f"its refusals: {dict(refusals)}")
    if (misnamed := refusals.total() - refusals["over_quota"] - refusals["throttled"]) > OVERSHOOT:
        yield f"{misnamed} of {refusals.total()} refusals did not name its debt"
    elif not refusals["over_quota"]:
        yield "it never heard over_quota"


def a_non_signer_publishes(stage: Stage) -> Iterator[str]:
    return cheat(stage, "non_signer", overloaded=False)


def a_liar_publishes(stage: Stage) -> Iterator[str]:
    return cheat(stage, "liar", overloaded=False)


def a_freeloader_publishes_under_overload(stage: Stage) -> Iterator[str]:
    return cheat(stage, "freeloader", overloaded=True)


def irc_pages_through_a_burst_by_time(stage: Stage) -> Iterator[str]:
    network = stage.found(3)
    launch(network)
    irc = Irc(network.nodes[0])
    irc.ask(*(f"PRIVMSG #burst :number {number}" for number in range(30)))
    seen: set[str] = set()
    command = "LATEST #burst *"
    while lines := [line for line in irc.ask(f"CHATHISTORY {command} 10") if " PRIVMSG " in line]:
        seen.update(line.split()[-1] for line in lines)
        command = f"BEFORE #burst timestamp={re.findall('time=([^; ]+)', lines[0])[0]}"
    if len(seen) < 30:
        yield f"paging back by timestamp gave {len(seen)} of 30 messages"


CASES = [
    a_listener_meets_its_limit_without_a_gift,
    a_freeloader_listens,
    a_listeners_node_is_cut_off,
    a_non_signer_publishes,
    a_liar_publishes,
    a_freeloader_publishes_under_overload,
    irc_pages_through_a_burst_by_time,
]
