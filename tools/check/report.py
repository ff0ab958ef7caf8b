"""Runs every check on a record, and prints the verdicts with how much each had to go on."""

from collections import Counter, defaultdict
from collections.abc import Sequence

from . import answers, causes, cheats, ledgers, messages, silence
from .faults import calm, outages
from .record import NO_ANSWER, Call, Delivery, Notice, Page, Peers, Publish, Record, Subscribe

CHECKS = [*messages.CHECKS, *ledgers.CHECKS, *cheats.CHECKS, *silence.CHECKS, *answers.CHECKS, *causes.CHECKS]
EXAMPLES = 5
SLICE = 5


def violations(record: Record) -> dict[str, list[str]]:
    return {check.__name__: list(check(record)) for check in CHECKS}


def spread(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    if not ordered:
        return "none"
    p50, p99, most = (1000 * ordered[int(share * (len(ordered) - 1))] for share in (0.5, 0.99, 1))
    return f"p50 {p50:.0f}, p99 {p99:.0f}, max {most:.0f} ms"


def outcomes(calls: Sequence[Call]) -> str:
    counts = Counter("no answer" if call.status == NO_ANSWER else call.error or "ok" for call in calls)
    took = spread([call.end - call.start for call in calls if call.status in (200, 201)])
    return f"{dict(counts.most_common())}; ok in {took}"


def print_timeline(record: Record) -> None:
    slices: dict[int, list[Call]] = defaultdict(list)
    for call in record.all(Call):
        if record.nodes[call.node].honest:
            slices[int(call.start // SLICE)].append(call)
    for index, calls in sorted(slices.items()):
        down = sorted({call.node for call in calls if isinstance(call, Peers) and call.status == NO_ANSWER})
        notes = [f"{note.kind} {note.node}".strip() for note in record.notes if note.at // SLICE == index]
        refused = sum(isinstance(call, Page) and call.status > 200 for call in calls)
        publishes = outcomes([call for call in calls if isinstance(call, Publish)])
        print(index * SLICE, publishes, f"; {refused} pages refused", *(["; down:", *down] if down else []), *notes)


def print_figures(record: Record) -> None:
    for kind in (Publish, Page, Subscribe, Peers):
        calls = [call for call in record.all(Call) if isinstance(call, kind) and record.nodes[call.node].honest]
        print(f"{kind.__name__}: {outcomes(calls)}")
    is_calm = calm(record)
    for kind in (Publish, Page):
        calls = [call for call in record.all(Call) if isinstance(call, kind) and is_calm(call)]
        print(f"{kind.__name__} in calm times: {outcomes(calls)}")
    for node in record.nodes.values():
        if not node.honest:
            for kind in (Publish, Page, Subscribe):
                if calls := [it for it in record.all(Call) if isinstance(it, kind) and it.node == node.name]:
                    print(f"{node.roles[0]} {node.name}, {kind.__name__}: {outcomes(calls)}")
    for work, shares in cheats.shares(record).items():
        print(f"shares of the last third's {work}:", *(f"{kind} {share:.2%}" for kind, share in shares.items()))
    print("causes of refusals:", causes.tally(record))
    print("outages:", {node: len(outages(record, node)) for node in record.nodes})
    print("messages acknowledged:", sum(map(len, record.acknowledged.values())))
    print("requests deferred between honest nodes:", sum(count for _, _, count in ledgers.deferrals(record)))
    delays = [max(arrived - at, 0) for _, _, at, arrived in messages.arrivals(record) if arrived is not None]
    deliveries = [(delivery.reader, delivery.message) for delivery in record.all(Delivery)]
    print(f"deliveries: {len(delays)}, after the acknowledgement by {spread(delays)}")
    live = list(messages.live_delays(record, is_calm))
    print(f"live deliveries in calm times: {len(live)}, after the sending by {spread(live)}")
    print("notices:", dict(Counter(f"{it.kind} {it.error}".strip() for it in record.all(Notice))))
    print("repeated by streams:", len(deliveries) - len(set(deliveries)))
    read = [(page.reader, message) for page in record.all(Page) if page.forwards for message in page.messages]
    print(f"repeated by forward cursors: {len(read) - len(set(read))} of {len(read)}")
    lags = [
        page.end - record.acknowledged[page.topic].get(message, page.end)
        for page in record.all(Page)
        if page.forwards and page.messages
        for message in page.messages[-1:]
    ]
    print(f"forward pages: their last message was read after its acknowledgement by {spread(lags)}")
    checkpoints = [account["checkpoint"] for _, _, account in ledgers.accounts(record)]
    print("checkpoints:", len({checkpoint["signed_bytes"] for checkpoint in checkpoints if checkpoint}))
    print("disks listed:", len(record.disks) if record.disks else "none, so the copies on disk were not checked")


def report(record: Record, timeline: bool) -> bool:
    """Says whether every guarantee held."""
    if timeline:
        print_timeline(record)
    print_figures(record)
    return print_verdicts(violations(record))


def print_verdicts(found: dict[str, list[str]]) -> bool:
    for name, lines in found.items():
        print(f"{f'FAILED {len(lines)}' if lines else 'ok':12} {name.replace('_', ' ')}")
        for line in lines[:EXAMPLES]:
            print(f"    {line}")
    return not any(found.values())
