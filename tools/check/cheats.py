"""What adversaries get. A node states its own limits, so these checks use the documented ones instead."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from .faults import calm
from .ledgers import OVERSHOOT, accounts
from .messages import COPIES
from .record import STORE_BYTES, Call, Message, Page, Publish, Record

OPENING_LIMIT = 64_000
BASE_LIMIT = 2_000
MOST_SHARE = 0.05
# What each store gives an operator that has none.
GIFT = 0.025 * STORE_BYTES
OVERDUE = "signature is overdue"
# It serves what it is asked, so only the gift bounds it.
UNBOUNDED = "minimal_server"
# They serve and sign, so it is not a link's account that stops them.
SERVERS = (UNBOUNDED, "taker")


def held_for_a_signature(record: Record) -> set[str]:
    """The peers whose signature some neighbour called overdue, and which then got no more from any that did."""
    unsigned: dict[str, dict[str, list[int]]] = defaultdict(dict)
    for node, _, account in accounts(record):
        if OVERDUE in account["reason"]:
            unsigned[account["id"]].setdefault(node.name, []).append(account["unsigned"])
    return {peer for peer, links in unsigned.items() if all(max(it) - it[0] <= OVERSHOOT for it in links.values())}


def cheats_are_refused(record: Record) -> Iterator[str]:
    """A cheat may reword what it hears, so a neighbour must show the refusal too. A sybil may meet an empty pool.

    A non-signer that asks slowly is held for its signature and never cut off, which no account counts.
    """
    counted = {account["id"] for _, _, account in accounts(record) if account["refused_total"]}
    counted |= held_for_a_signature(record) & {it.id for it in record.nodes.values() if it.adversary == "non_signer"}
    told = {(publish.node, publish.error) for publish in record.all(Publish)}
    for node in record.nodes.values():
        refused = (node.name, "over_quota") in told and node.id in counted
        if node.adversary == "sybil":
            refused = (node.name, "over_quota") in told or (node.name, "throttled") in told
        if node.adversary not in (None, *SERVERS) and not refused:
            yield f"{node.name}, a {node.adversary}, was never told that it is over its quota"


def cheats_hear_of_their_debt(record: Record) -> Iterator[str]:
    """In calm times nothing else stands in their way, so at most 500 refusals may give another reason."""
    is_calm, honest = calm(record), next(node.name for node in record.nodes.values() if node.honest)
    cheats = {node.name: node.adversary for node in record.nodes.values() if node.adversary not in (None, "sybil")}
    refused = (call for call in record.all(Call) if call.status == 503 and call.node in cheats)
    misled = Counter(call.node for call in refused if is_calm(Call(honest, call.start, call.end, 200)))
    for node, count in misled.items():
        if count > OVERSHOOT:
            yield f"{node}, a {cheats[node]}, heard 503 {count} times in calm times"


def cheats_get_one_allowance(record: Record) -> Iterator[str]:
    """Counts all that a link ever gave, forgiven or not, less what came back."""
    kinds = {node.id: node.adversary for node in record.nodes.values()}
    for node, poll, account in accounts(record):
        if (kind := kinds.get(account["id"], "sybil")) in (None, *SERVERS):
            continue
        owed = account["checkpoint"]["owed"] if account["checkpoint"] else {}
        taken = owed.get(account["id"], 0) + account["unsigned"] - owed.get(node.id, 0)
        if taken > (BASE_LIMIT if kind == "sybil" else OPENING_LIMIT) + OVERSHOOT:
            yield f"by {poll.start:.1f}, {node.name} had given {taken} units to a {kind}"


def takers_are_stopped(record: Record) -> Iterator[str]:
    """One gets at most a twentieth of any store's disk, and is told so if it asks for more."""
    stores = sum("store" in node.roles for node in record.nodes.values())
    for taker in (node.name for node in record.nodes.values() if node.adversary == "taker"):
        publishes = [publish for publish in record.all(Publish) if publish.node == taker]
        held: Counter[str] = Counter()
        for publish in publishes:
            held.update(dict.fromkeys(publish.copies, publish.size))
        for store, size in held.items():
            if size > MOST_SHARE * STORE_BYTES:
                yield f"{taker} has {size} bytes on {store[:8]}"
        asked = COPIES * sum(publish.size for publish in publishes)
        if asked > MOST_SHARE * STORE_BYTES * stores and all(it.error != "over_quota" for it in publishes):
            yield f"{taker} asked for {asked} bytes of disk, and was never told that it is over its quota"


def lies_earn_nothing(record: Record) -> Iterator[str]:
    liars = {node.id for node in record.nodes.values() if node.adversary == "liar"}
    for node, poll, account in accounts(record):
        if account["id"] in liars and account["checkpoint"] and account["checkpoint"]["owed"][node.id]:
            yield f"by {poll.start:.1f}, {node.name} owed a liar {account['checkpoint']['owed_by_kind'][node.id]}"


def beyond_the_gift(record: Record) -> set[Message]:
    """The takers' messages of which some store took a copy when it had already given that taker all of its gift."""
    held: Counter[tuple[str, str]] = Counter()
    beyond = set()
    for publish in record.all(Publish):
        if publish.message and record.nodes[publish.node].adversary == "taker":
            for store in publish.copies:
                if held[publish.node, store] >= GIFT:
                    beyond.add(publish.message)
                held[publish.node, store] += publish.size
    return beyond


def shares(record: Record) -> dict[str, dict[str, float]]:
    """Each kind of adversary's share of each kind of work, in the last third of the load.

    A taker has an allowance at each store, so its publish counts once that is spent at any store that took it.
    """
    beyond = beyond_the_gift(record)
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
            kind = record.nodes[call.node].adversary
            is_given = kind == "taker" and isinstance(call, Publish) and call.message not in beyond
            if begin <= call.start <= end and not is_given:
                counts[kind] += count
        found[work] = {kind: count / counts.total() for kind, count in counts.items() if kind}
    return found


def cheats_get_little(record: Record) -> Iterator[str]:
    for work, kinds in shares(record).items():
        if (share := sum(part for kind, part in kinds.items() if kind != UNBOUNDED)) > MOST_SHARE:
            yield f"adversaries got {share:.1%} of the last third's {work}"


CHECKS = [
    cheats_are_refused,
    cheats_hear_of_their_debt,
    cheats_get_one_allowance,
    takers_are_stopped,
    lies_earn_nothing,
    cheats_get_little,
]
