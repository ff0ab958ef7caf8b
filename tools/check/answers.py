"""The guarantees about answers: each request gets one, soon, and a refusal says why."""

import math
from collections.abc import Iterator

from .faults import calm, longest_outside, outages, overlaps
from .messages import live_delays
from .record import NO_ANSWER, Call, Health, Mistake, Page, Publish, Record

ANSWER_WITHIN = 10.0
REFUSALS = {429: {"throttled", "over_quota"}, 503: {"overloaded", "unavailable"}}
GROUP = 5
# Of the requests sent in calm times, the share that may fail.
MAY_FAIL = 0.001
# A client learns of a node's clock from its greetings, which are 15 s apart.
GREETED_WITHIN = 20.0
# The 99th percentiles that calm times must meet, in seconds.
P99 = {"publishes": 0.3, "pages": 1.0, "live deliveries": 0.6}


def requests_are_answered(record: Record) -> Iterator[str]:
    down = {node: outages(record, node) for node in record.nodes}
    for call in record.all(Call):
        if (took := longest_outside(call, down[call.node])) > ANSWER_WITHIN:
            yield f"{call.node} was up, yet left a {type(call).__name__} of {call.start:.1f} waiting for {took:.1f} s"


def refusals_are_explicit(record: Record) -> Iterator[str]:
    """A valid request is refused only for debt, load or missing keepers. A clock that is set can outdate a stamp.

    Release 0.1.0 cannot read many topics at once.
    """
    for call in record.all(Call):
        if call.status in (NO_ANSWER, 200, 201) or isinstance(call, Mistake):
            continue
        if call.status == 404 and record.noted("upgrade", call.node, call.start, math.inf):
            continue
        explicit = (
            call.error in REFUSALS.get(call.status, ()) and call.reason and (call.retry_after or call.via != "http")
        )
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
        calls = [call for call in record.all(Call) if isinstance(call, kind) and is_calm(call) and call.status != 404]
        failed = [call for call in calls if call.status not in (200, 201)]
        if len(failed) > MAY_FAIL * len(calls):
            first = f"through {failed[0].node} at {failed[0].start:.1f}: {failed[0].reason}"
            yield f"{len(failed)} of {len(calls)} calls to {kind.__name__} failed in calm times, the first {first}"


def a_twin_stops_only_its_own_store(record: Record) -> Iterator[str]:
    """Where a group has keepers to spare, most of what is sent through other running nodes must still be served."""
    if sum("store" in node.roles for node in record.nodes.values()) < GROUP:
        return
    for note in (note for note in record.notes if note.kind == "twin"):
        others = {
            it.name: outages(record, it.name) for it in record.nodes.values() if it.honest and it.name != note.node
        }
        spans = record.spans("twin", "single", note.node)
        calls = [call for call in record.all(Publish) if call.node in others and overlaps(call, spans)]
        calls = [call for call in calls if not overlaps(call, others[call.node])]
        if (failed := sum(call.status != 201 for call in calls)) > len(calls) / 10:
            yield f"{failed} of {len(calls)} publishes through other nodes failed while {note.node} ran twice"


def nodes_become_ready(record: Record) -> Iterator[str]:
    """Four keepers can hide a fifth that never catches up. A store that leaves need not be ready."""
    is_calm = calm(record)
    for poll in record.all(Health):
        if poll.status != 200 and is_calm(poll) and not record.noted("leave", poll.node, 0, poll.end):
            yield f"at {poll.start:.1f}, in a calm time, {poll.node} was not ready: {poll.reason}"


def calm_delays(record: Record) -> dict[str, list[float]]:
    """How long each kind of work took in calm times, shortest first. `service_recovers` counts what failed."""
    is_calm = calm(record)
    publishes = [publish for publish in record.all(Publish) if publish.message and is_calm(publish)]
    pages = [page for page in record.all(Page) if page.status == 200 and is_calm(page)]
    return {
        "publishes": sorted(publish.end - publish.start for publish in publishes),
        "pages": sorted(page.end - page.start for page in pages),
        "live deliveries": sorted(live_delays(record, is_calm)),
    }


def calm_times_are_fast(record: Record) -> Iterator[str]:
    for work, delays in calm_delays(record).items():
        if (slow := sum(delay > P99[work] for delay in delays)) > len(delays) / 100:
            yield f"{slow} of {len(delays)} {work} in calm times took over {P99[work]} s"


CHECKS = [
    requests_are_answered,
    refusals_are_explicit,
    mistakes_are_named,
    honest_users_are_not_throttled,
    every_node_serves,
    service_recovers,
    a_twin_stops_only_its_own_store,
    nodes_become_ready,
    calm_times_are_fast,
]
