"""What adversaries get. A node states its own limits, so these checks use the documented ones instead."""

from collections import Counter
from collections.abc import Iterator

from .ledgers import OVERSHOOT, accounts
from .record import Call, Page, Publish, Record

OPENING_LIMIT = 64_000
BASE_LIMIT = 2_000
MOST_SHARE = 0.05
# It serves what it is asked, so only the gift bounds it.
UNBOUNDED = "minimal_server"


def cheats_are_refused(record: Record) -> Iterator[str]:
    """A cheat may reword what it hears, so a neighbour must count the refusal too. A sybil may meet an empty pool."""
    counted = {account["id"] for _, _, account in accounts(record) if account["refused_total"]}
    told = {(publish.node, publish.error) for publish in record.all(Publish)}
    for node in record.nodes.values():
        refused = (node.name, "over_quota") in told and node.id in counted
        if node.adversary == "sybil":
            refused = (node.name, "over_quota") in told or (node.name, "throttled") in told
        if node.adversary not in (None, UNBOUNDED) and not refused:
            yield f"{node.name}, a {node.adversary}, was never told that it is over its quota"


def cheats_get_one_allowance(record: Record) -> Iterator[str]:
    """Counts all that a link ever gave, forgiven or not, less what came back."""
    kinds = {node.id: node.adversary for node in record.nodes.values()}
    for node, poll, account in accounts(record):
        if (kind := kinds.get(account["id"], "sybil")) in (None, UNBOUNDED):
            continue
        owed = account["checkpoint"]["owed"] if account["checkpoint"] else {}
        taken = owed.get(account["id"], 0) + account["unsigned"] - owed.get(node.id, 0)
        if taken > (BASE_LIMIT if kind == "sybil" else OPENING_LIMIT) + OVERSHOOT:
            yield f"by {poll.start:.1f}, {node.name} had given {taken} units to a {kind}"


def lies_earn_nothing(record: Record) -> Iterator[str]:
    liars = {node.id for node in record.nodes.values() if node.adversary == "liar"}
    for node, poll, account in accounts(record):
        if account["id"] in liars and account["checkpoint"] and account["checkpoint"]["owed"][node.id]:
            yield f"by {poll.start:.1f}, {node.name} owed a liar {account['checkpoint']['owed_by_kind'][node.id]}"


def shares(record: Record) -> dict[str, dict[str, float]]:
    """Each kind of adversary's share of each kind of work, in the last third of the load."""
    starts = [publish.start for publish in record.all(Publish)] or [0.0]
    begin, end = (min(starts) + 2 * max(starts)) / 3, max(starts)
    served: dict[str, list[tuple[Call, int]]] = {
        "publishes": [(publish, 1) for publish in record.all(Publish) if publish.message],
        "history": [(page, len(page.messages)) for page in record.all(Page) if page.messages],
    }
    found = {}
    for work, calls in served.items():
        counts: Counter[str | None] = Counter()
        for call, count in calls:
            if begin <= call.start <= end:
                counts[record.nodes[call.node].adversary] += count
        found[work] = {kind: count / counts.total() for kind, count in counts.items() if kind}
    return found


def cheats_get_little(record: Record) -> Iterator[str]:
    for work, kinds in shares(record).items():
        if (share := sum(part for kind, part in kinds.items() if kind != UNBOUNDED)) > MOST_SHARE:
            yield f"adversaries got {share:.1%} of the last third's {work}"


CHECKS = [cheats_are_refused, cheats_get_one_allowance, lies_earn_nothing, cheats_get_little]
