"""The guarantees about answers: each request gets one, soon, and a refusal says why."""

from collections.abc import Iterator

from .record import NO_ANSWER, Call, Publish, Record

ANSWER_WITHIN = 10.0
REFUSALS = {429: {"throttled", "over_quota"}, 503: {"overloaded", "unavailable"}}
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


def requests_are_answered(record: Record) -> Iterator[str]:
    down = {node: outages(record, node) for node in record.nodes}
    for call in record.all(Call):
        took = call.end - call.start
        if took > ANSWER_WITHIN and not any(start < call.end and call.start < end for start, end in down[call.node]):
            yield f"{call.node} was up, yet left a {type(call).__name__} of {call.start:.1f} waiting for {took:.1f} s"


def refusals_are_explicit(record: Record) -> Iterator[str]:
    """The clients send only valid requests, so the only excuses are debt, load and missing keepers."""
    for call in record.all(Call):
        explicit = call.error in REFUSALS.get(call.status, ()) and call.reason and call.retry_after
        if call.status not in (NO_ANSWER, 200, 201) and not explicit:
            yield f"{call.node} at {call.start:.1f} answered {call.status} {call.error}: {call.reason}"


def honest_users_are_not_throttled(record: Record) -> Iterator[str]:
    for call in record.all(Call):
        if call.status == 429 and record.nodes[call.node].honest:
            yield f"{call.node} at {call.start:.1f} answered {call.error}: {call.reason}"


def freeloaders_are_refused(record: Record) -> Iterator[str]:
    publishes = record.all(Publish)
    for node in record.nodes.values():
        if not node.honest and not any(p.node == node.name and p.error == "over_quota" for p in publishes):
            yield f"{node.name} served nobody, and was never told that it is over its quota"


def every_node_serves(record: Record) -> Iterator[str]:
    """Without this, a network that refused everything would pass."""
    served = {publish.node for publish in record.all(Publish) if publish.message}
    for node in record.nodes.values():
        if node.honest and node.name not in served:
            yield f"no publish through {node.name} was acknowledged"


CHECKS = [
    requests_are_answered,
    refusals_are_explicit,
    honest_users_are_not_throttled,
    freeloaders_are_refused,
    every_node_serves,
]
