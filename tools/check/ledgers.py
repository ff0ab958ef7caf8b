"""The guarantees about accounts, from what each node showed at /v1/peers."""

import struct
from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from . import ed25519
from .faults import calm, hindrances
from .record import Node, Peers, Record

AGREE_WITHIN = 10.0
PREFIX = b"ledgerpost 1 checkpoint\0"
WORK = ("relay", "send", "store")
# 500 of the cheapest messages, which cost one unit each.
OVERSHOOT = 500

Totals = tuple[int, ...]
NOTHING: Totals = (0,) * 8


def accounts(record: Record) -> Iterator[tuple[Node, Peers, dict[str, Any]]]:
    """Each state of each account that an honest node showed."""
    for poll in record.all(Peers):
        if (node := record.nodes[poll.node]).honest:
            for account in poll.peers:
                yield node, poll, account


def totals(checkpoint: dict[str, Any]) -> Totals:
    """In the order in which they are signed."""
    owed, forgiven = checkpoint["owed_by_kind"], checkpoint["forgiven"]
    return tuple(total for side in sorted(owed) for total in (*(owed[side][kind] for kind in WORK), forgiven[side]))


def covers(newer: Totals, older: Totals) -> bool:
    return all(new >= old for new, old in zip(newer, older, strict=True))


def flaw(us: str, account: dict[str, Any]) -> str | None:
    peer, checkpoint = account["id"], account["checkpoint"]
    if checkpoint is None:
        return "has a balance but no checkpoint" if account["balance"] else None
    sides, signed = sorted([us, peer]), bytes.fromhex(checkpoint["signed_bytes"])
    if any(sorted(checkpoint[part]) != sides for part in ("owed", "forgiven", "owed_by_kind", "signatures")):
        return "does not name both sides"
    network = signed[len(PREFIX) : len(PREFIX) + 32]
    if signed != PREFIX + network + bytes.fromhex("".join(sides)) + struct.pack(">8Q", *totals(checkpoint)):
        return "shows other totals than were signed"
    for side in sides:
        if not ed25519.verify(bytes.fromhex(side), signed, bytes.fromhex(checkpoint["signatures"][side])):
            return f"has a bad signature of {side[:8]}"
    owed, forgiven = checkpoint["owed"], checkpoint["forgiven"]
    if any(owed[side] != sum(checkpoint["owed_by_kind"][side].values()) for side in sides):
        return "has sums that differ from their parts"
    if account["balance"] != (owed[peer] - forgiven[us]) - (owed[us] - forgiven[peer]):
        return "has a balance that its checkpoint does not give"
    return None


def balances_are_countersigned(record: Record) -> Iterator[str]:
    for node, poll, account in accounts(record):
        if problem := flaw(node.id, account):
            yield f"at {poll.start:.1f}, {node.name}'s account with {account['id'][:8]} {problem}"


def shown(record: Record, node: Node) -> list[tuple[Peers, dict[str, Totals]]]:
    """Every checkpoint that the node held at each of its answers."""
    states: list[tuple[Peers, dict[str, Totals]]] = []
    held: dict[str, Totals] = {}
    for poll in record.polls[node.name]:
        if poll.status == 200:
            held = {peer: old for peer, old in held.items() if peer not in poll.forgotten}
            held |= {it["id"]: totals(it["checkpoint"]) if it["checkpoint"] else NOTHING for it in poll.peers}
            states.append((poll, held))
    return states


def checkpoints_never_roll_back(record: Record) -> Iterator[str]:
    """A node that lost its disk starts again from what it has. It must then adopt its neighbours' checkpoints."""
    members = {node.id for node in record.nodes.values()}
    for node in record.nodes.values():
        states = shown(record, node) if node.honest else []
        for (earlier, before), (poll, after) in pairwise(states):
            # A node remembers only so many strangers.
            for peer in before.keys() & (after.keys() | members):
                old, new = before[peer], after.get(peer, NOTHING)
                if old != new and not covers(new, old) and not record.noted("disk", node.name, earlier.start, poll.end):
                    yield f"at {poll.start:.1f}, {node.name}'s checkpoint with {peer[:8]} fell from {old} to {new}"


def neighbours_agree(record: Record) -> Iterator[str]:
    """Whatever one side shows, the other shows that or a later one after 10 s in which both could talk."""
    honest = [node for node in record.nodes.values() if node.honest]
    states = {node.name: shown(record, node) for node in honest}
    hindered = {node.name: hindrances(record, node.name) for node in honest}
    for node, peer in ((node, peer) for node in honest for peer in honest if node != peer):
        spans, theirs = hindered[node.name] + hindered[peer.name], states[peer.name]
        for poll, ours in states[node.name]:
            since = max([poll.end, *(end for start, end in spans if start <= poll.end)])
            index = bisect_left(theirs, since + AGREE_WITHIN, key=lambda state: state[0].start)
            if peer.id not in ours or index == len(theirs):
                continue
            later, held = theirs[index]
            hindered_again = any(poll.end < start < later.end for start, _ in spans)
            both_lost_it = all(record.noted("disk", side.name, poll.start, later.end) for side in (node, peer))
            if not (hindered_again or both_lost_it or covers(held.get(node.id, NOTHING), ours[peer.id])):
                yield f"at {later.start:.1f}, {peer.name} lacks the checkpoint that {node.name} had at {poll.end:.1f}"


def debts_stop_at_the_limit(record: Record) -> Iterator[str]:
    highest: dict[tuple[str, str], int] = {}
    for node, poll, account in accounts(record):
        # A limit that falls leaves the debt that was taken under it.
        link = node.name, account["id"]
        limit = highest[link] = max(highest.get(link, 0), account["hard_limit"])
        if (debt := account["balance"] + account["unsigned"]) > limit + OVERSHOOT and account["standing"] != "cut_off":
            yield f"at {poll.start:.1f}, {node.name} still serves {account['id'][:8]}, which owes {debt} of {limit}"


def honest_nodes_are_not_throttled(record: Record) -> Iterator[str]:
    honest = {node.id: node.name for node in record.nodes.values() if node.honest}
    reported = set()
    for node, poll, account in accounts(record):
        punished = account["standing"] in ("throttled", "cut_off", "indebted")
        punished = punished or account["blamed"] or account["throttled_total"] or account["refused_total"]
        if punished and account["id"] in honest and (link := (node.name, honest[account["id"]])) not in reported:
            reported.add(link)
            yield f"at {poll.start:.1f}, {link[0]} held back {link[1]}, as {account['standing']}: {account['reason']}"


def deferrals(record: Record) -> Iterator[tuple[Peers, str, int]]:
    """How many requests of an honest peer each poll shows as newly refused for its account, though not as throttled."""
    honest = {node.id: node.name for node in record.nodes.values() if node.honest}
    counts: dict[tuple[str, str], int] = {}
    for node, poll, account in accounts(record):
        link, count = (node.name, account["id"]), account["deferred_total"]
        if account["id"] in honest and count > counts.get(link, 0):
            yield poll, honest[account["id"]], count - counts.get(link, 0)
        counts[link] = count


def honest_nodes_wait_only_near_faults(record: Record) -> Iterator[str]:
    """Or a throttle could pass under another name."""
    is_calm = calm(record)
    for poll, peer, count in deferrals(record):
        if is_calm(poll):
            yield f"by {poll.start:.1f}, in a calm time, {poll.node} had deferred {count} more requests of {peer}"


CHECKS = [
    balances_are_countersigned,
    checkpoints_never_roll_back,
    neighbours_agree,
    debts_stop_at_the_limit,
    honest_nodes_are_not_throttled,
    honest_nodes_wait_only_near_faults,
]
