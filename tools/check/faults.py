"""When each node was in trouble, as far as the record shows."""

import math
from collections.abc import Callable

from .record import REVOKED, Call, Record

# The 10 s before repair starts, and as long again.
RECOVERY = 20.0
# For a process that was started to open its ports.
STARTS_WITHIN = 1.0


def outages(record: Record, node: str) -> list[tuple[float, float]]:
    """When the node was stopped or frozen on purpose. Its own silence excuses nothing, since that may be a hang."""
    began = min((polls[0].start for polls in record.polls.values() if polls), default=0.0)
    spans = {end: start for start, end in reversed(record.spans("down", "up", node))}
    return sorted((start, end + STARTS_WITHIN) for end, start in spans.items() if end > began)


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
    troubles |= {(note.at, note.at + RECOVERY) for note in record.notes if note.kind not in ("down", "up")}
    troubles |= {(start, end + RECOVERY) for start, end in record.spans("wild", "tame")}
    avoided = {node: [*troubles, *own] for node, own in spans.items() if record.nodes[node].honest}
    return lambda call: call.node in avoided and not overlaps(call, avoided[call.node])


def overlaps(call: Call, spans: list[tuple[float, float]]) -> bool:
    return any(start < call.end and call.start < end for start, end in spans)


def longest_outside(call: Call, spans: list[tuple[float, float]]) -> float:
    """The longest stretch of the call that is in none of the spans, which are in order."""
    longest, since = 0.0, call.start
    for start, end in spans:
        longest, since = max(longest, min(start, call.end) - since), max(since, end)
    return max(longest, call.end - since)
