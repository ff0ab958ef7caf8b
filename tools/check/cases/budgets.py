"""An operator with no store reads without end. The budgets are small, so that its allowance of traffic is soon spent."""

import time
from collections import Counter
from collections.abc import Iterator

from .. import api
from ..cheats import MOST_SHARE
from .stage import Stage, call, fill, holes, launch

STORES = 5
MONTHLY = 5_000_000_000
# What a node may send in six days, which is longer than any run.
BUDGET = MONTHLY // 5
SIZE = 20_000


def read_without_end(stage: Stage, kind: str) -> Iterator[str]:
    network = stage.found(STORES, kind)
    network.configure(network.nodes, "ledger", f'monthly_traffic = "{MONTHLY}B"')
    launch(network)
    store, reader = network.nodes[0], network.nodes[-1]
    sent = fill(store, 100, 10, b"x" * SIZE)
    outcomes: Counter[str] = Counter()
    taken, deadline = 0, time.time() + 150
    while outcomes["over_quota"] < 500 and time.time() < deadline:
        answer, body = call(reader, api.topic_path(f"topic{outcomes.total() % 100}", "messages"))
        outcomes[answer.error or "ok"] += 1
        taken += SIZE * len(body["messages"]) if body else 0
    stage.figures.append(f"it read {taken / (STORES * BUDGET):.1%} of the stores' budgets: {dict(outcomes)}")
    if not outcomes["over_quota"]:
        yield "it never heard over_quota"
    for node in network.of("store"):
        spent = call(node, "/v1/status")[1]["counters"]["wire_bytes_sent"]
        if spent > len(sent) * SIZE * 3 + MOST_SHARE * BUDGET:
            yield f"{node.name} has sent {spent} bytes"
    yield from holes([store], fill(store, 5, 1))


def a_taker_reads_without_end(stage: Stage) -> Iterator[str]:
    return read_without_end(stage, "taker")


def a_minimal_server_reads_without_end(stage: Stage) -> Iterator[str]:
    return read_without_end(stage, "minimal_server")


CASES = [a_taker_reads_without_end, a_minimal_server_reads_without_end]
