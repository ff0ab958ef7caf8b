"""When each node was in trouble, as far as the record shows."""

import math
from collections.abc import Callable

from .record import NO_ANSWER, REVOKED, Call, Record

# The 10 s before repair starts, and as long again.
RECOVERY = 20.0
# A node that takes longer than this to list its peers is taken to be frozen, or out of the recorder's reach.
RESPONSIVE = 2.0


def outages(record: Record, node: str) -> list[tuple[float, float]]:
    """When the node may have been down or frozen: from the last good poll before bad ones to the next."""
    spans, since, down = [], 0.0, False
    for poll in record.polls[node]:
        if poll.status == NO_ANSWER or poll.end - poll.start > RESPONSIVE:
            down = True
            continue
        if down:
            spans.append((since, poll.end))
        since, down = poll.start, False
    return [*spans, (since, float("inf"))] if down else spans


def hindrances(record: Record, node: str) -> list[tuple[float, float]]:
    """When the node could not be expected to talk or to sign."""
    own = record.spans("full", "freed", node) + record.spans("twin", "single", node)
    return outages(record, node) + record.spans("cut", "heal") + own


def calm(record: Record) -> Callable[[Call], bool]:
    """Tells whether a call met no fault of an honest node, nor the time to recover from one.

    A node that comes late or goes for good disturbs the others only at that moment.
    """
    members = [node for node in record.nodes.values() if node.honest or REVOKED in node.roles]
    spans = {node.name: hindrances(record, node.name) for node in members}
    troubles = {
        (end if start == 0 else start, (start if end == math.inf else end) + RECOVERY)
        for own in spans.values()
        for start, end in own
    }
    troubles |= {(note.at, note.at + RECOVERY) for note in record.notes}
    troubles |= {(start, end + RECOVERY) for start, end in record.spans("wild", "tame")}
    avoided = {node: [*troubles, *own] for node, own in spans.items() if record.nodes[node].honest}
    return lambda call: call.node in avoided and not overlaps(call, avoided[call.node])


def overlaps(call: Call, spans: list[tuple[float, float]]) -> bool:
    return any(start < call.end and call.start < end for start, end in spans)
