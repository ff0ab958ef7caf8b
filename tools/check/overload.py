"""Promise 5, on a network of its own: one of three stores is slow, and a creditor and a crowd all need it."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import answers, api, http_users, ledgers, messages
from .crowd import LARGEST, Crowd
from .network import RECORD, Network
from .record import Node, Publish, Record, read_record
from .report import outcomes, print_verdicts
from .socket_users import Pipeline

CROWD = 12
# Requests a second: what the store can serve, what the creditor asks, and what each of the crowd does.
CAPACITY, CREDITOR_ASKS, OTHERS_ASK = 200, 140, 100
SECONDS = 20
# The part of its rate that the creditor must have offered, whatever pauses this process had.
LEAST_OFFERED = 0.9


def creditors_load(crowd: Crowd, creditor: Node) -> Pipeline:
    """A second's requests at once would be more than the store can serve in time, even with no crowd."""
    return Pipeline(crowd, creditor, CREDITOR_ASKS, 0, catch_up=0.1)


def creditors_come_first(record: Record) -> Iterator[str]:
    """Those whom the store owed throughout are served, though most of the others are refused."""
    [store] = [note.node for note in record.notes if note.kind == "overload"]
    [(start, end)] = record.spans("overload", "relief")
    standings: dict[str, set[str]] = {}
    for node, poll, account in ledgers.accounts(record):
        if node.name == store and poll.end < end:
            earlier = standings.get(account["id"], set()) if poll.end > start else set()
            standings[account["id"]] = earlier | {account["standing"]}
    creditors = {node.name for node in record.nodes.values() if standings.get(node.id) == {"in_credit"}}
    publishes = [publish for publish in record.all(Publish) if start < publish.start < end]
    theirs, others = ([it for it in publishes if (it.node in creditors) == owed] for owed in (True, False))
    print(f"creditors: {outcomes(theirs)}\nothers: {outcomes(others)}")
    if not theirs or sum(it.status == 201 for it in others) > len(others) / 2:
        yield "nobody stayed in credit, or the store was not overloaded, so the run shows nothing"
    elif (refused := sum(it.status != 201 for it in theirs)) > answers.MAY_FAIL * len(theirs):
        yield f"{refused} of the creditors' {len(theirs)} publishes failed"
    elif len(theirs) < LEAST_OFFERED * CREDITOR_ASKS * (end - start):
        yield f"the creditors asked for only {len(theirs)} publishes, so the run shows nothing"


CHECKS = [*messages.CHECKS, answers.requests_are_answered, answers.refusals_are_explicit, creditors_come_first]


def run(binary: Path, out: Path, seed: int) -> bool:
    network = Network(binary, out, seed, ["store"] * 3 + ["relay"] * (1 + CROWD), None)
    store, (creditor, *others) = network.nodes[0], network.nodes[3:]
    network.configure([store], "impairment", f'request_time = "{1000 // CAPACITY}ms"')
    # Or it would forgive the store's debt.
    network.configure([creditor], "ledger", "gift = 0")
    crowd = Crowd(network.nodes, [f"topic {number}" for number in range(100)], network.journal, seed, 0, 1)
    crowd.weights = list(range(1, len(crowd.topics) + 1))
    with ThreadPoolExecutor(100) as pool:
        try:
            network.start(network.nodes)
            network.await_health(network.nodes)
            # With no other neighbour, the store has the creditor relay for it.
            network.cut([store, creditor])
            (out / creditor.name / "blocked").unlink()
            deadline, debts = time.time() + 30, 0
            while debts < 48 and time.time() < deadline:
                debts += api.Connection(store).call(api.topic_path("debt", "messages"), bytes(LARGEST))[0].status == 201
                time.sleep(0.1)
            network.heal()
            clients = [pool.submit(http_users.watch, crowd, node) for node in network.nodes]
            clients += [pool.submit(Pipeline(crowd, node, 3, 0).run) for node in [creditor, *others]]
            network.wait(15, 15)
            network.note("overload", store)
            clients.append(pool.submit(creditors_load(crowd, creditor).run))
            clients += [pool.submit(Pipeline(crowd, node, OTHERS_ASK, 0).run) for node in others]
            network.wait(SECONDS, SECONDS)
            network.note("relief", store)
            crowd.stop_writing.set()
            network.wait(10, 10)
            for topic in crowd.topics:
                http_users.read_all(crowd, topic)
        finally:
            crowd.stop_writing.set()
            crowd.stop_polling.set()
            disks = network.stop()
        for client in clients:
            client.result()
    record = read_record(out / "cluster.json", out / RECORD, disks)
    return print_verdicts({check.__name__: list(check(record)) for check in CHECKS})
