"""The guarantees about answers: each request gets one, soon, and a refusal says why."""

from collections.abc import Iterator

from .faults import calm, outages, overlaps
from .record import NO_ANSWER, Call, Mistake, Page, Publish, Record

ANSWER_WITHIN = 10.0
REFUSALS = {429: {"throttled", "over_quota"}, 503: {"overloaded", "unavailable"}}
# Of the requests sent in calm times, the share that may fail.
MAY_FAIL = 0.001
# A client learns of a node's clock from its greetings, which are 15 s apart.
GREETED_WITHIN = 20.0


def requests_are_answered(record: Record) -> Iterator[str]:
    down = {node: outages(record, node) for node in record.nodes}
    for call in record.all(Call):
        took = call.end - call.start
        if took > ANSWER_WITHIN and not overlaps(call, down[call.node]):
            yield f"{call.node} was up, yet left a {type(call).__name__} of {call.start:.1f} waiting for {took:.1f} s"


def refusals_are_explicit(record: Record) -> Iterator[str]:
    """A valid request is refused only for debt, load or missing keepers. A clock that is set can outdate a stamp."""
    for call in record.all(Call):
        if call.status in (NO_ANSWER, 200, 201) or isinstance(call, Mistake):
            continue
        explicit = call.error in REFUSALS.get(call.status, ()) and call.reason and (call.retry_after or call.websocket)
        stamped = isinstance(call, Publish) and call.stamp and call.error == "invalid"
        if not explicit and not (stamped and record.noted("clock", call.node, call.start - GREETED_WITHIN, call.end)):
            yield f"{call.node} at {call.start:.1f} answered {call.status} {call.error}: {call.reason}"


def mistakes_are_named(record: Record) -> Iterator[str]:
    for call in record.all(Mistake):
        if call.status != NO_ANSWER and not (call.status == call.expected and call.error and call.reason):
            yield f"{call.node} at {call.start:.1f} answered {call.what} with {call.status} {call.error}"


def honest_users_are_not_throttled(record: Record) -> Iterator[str]:
    for call in record.all(Call):
        if call.status == 429 and record.nodes[call.node].honest:
            yield f"{call.node} at {call.start:.1f} answered {call.error}: {call.reason}"


def every_node_serves(record: Record) -> Iterator[str]:
    """Without this, a network that refused everything would pass."""
    served = {publish.node for publish in record.all(Publish) if publish.message}
    for node in record.nodes.values():
        if node.honest and node.name not in served:
            yield f"no publish through {node.name} was acknowledged"


def service_recovers(record: Record) -> Iterator[str]:
    """Refusing is never a wrong answer, so this holds the network to its gate whenever no fault is fresh."""
    is_calm = calm(record)
    for kind in (Publish, Page):
        calls = [call for call in record.all(Call) if isinstance(call, kind) and is_calm(call)]
        failed = [call for call in calls if call.status not in (200, 201)]
        if len(failed) > MAY_FAIL * len(calls):
            first = f"through {failed[0].node} at {failed[0].start:.1f}: {failed[0].reason}"
            yield f"{len(failed)} of {len(calls)} calls to {kind.__name__} failed in calm times, the first {first}"


CHECKS = [
    requests_are_answered,
    refusals_are_explicit,
    mistakes_are_named,
    honest_users_are_not_throttled,
    every_node_serves,
    service_recovers,
]
