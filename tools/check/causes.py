"""A refusal names its true cause. Each wording is held to the faults that can bring it about."""

import math
from collections import Counter
from collections.abc import Iterator

from .faults import RECOVERY, hindrances, overlaps
from .record import Call, Health, Record

# A refusal that nothing in a run can bring about has no fault.
NEEDS = {
    "clock": ("wild", "tame"),
    "disk of one": ("full", "freed"),
    "have no room": ("full", "freed"),
    "spent their traffic": None,
    "spent its traffic": None,
    "fewer than three stores": None,
}


def refusals(record: Record) -> list[Call]:
    calls = (call for call in record.all(Call) if not isinstance(call, Health))
    return [call for call in calls if call.status == 503 and record.nodes[call.node].honest]


def tally(record: Record) -> dict[str, int]:
    return dict(Counter(call.reason.partition(";")[0] for call in refusals(record)).most_common())


def refusals_name_a_true_cause(record: Record) -> Iterator[str]:
    """Nobody hears of wrong clocks, bad disks or spent budgets while there are none, nor of isolation in a whole network."""
    excuses = {words: record.spans(*notes) if notes else [] for words, notes in NEEDS.items()}
    excuses["no link to the rest"] = [
        it for node in record.nodes.values() if node.honest for it in hindrances(record, node.name)
    ]
    excuses = {
        words: [(start, end + RECOVERY) for start, end in spans if (start, end) != (0, math.inf)]
        for words, spans in excuses.items()
    }
    for call in refusals(record):
        if any(words in call.reason and not overlaps(call, spans) for words, spans in excuses.items()):
            yield f"{call.node} at {call.start:.1f}: {call.reason}"


CHECKS = [refusals_name_a_true_cause]
