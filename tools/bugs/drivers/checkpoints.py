"""The countersigned checkpoints that nodes show for their links."""

from collections.abc import Sequence

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .api import Json
from .node import Node
from .steps import each, need

Checkpoints = dict[tuple[str, str], Json]
"""By the ids of the node and its peer."""


def checkpoints(nodes: Sequence[Node]) -> Checkpoints:
    """Each with both signatures verified."""
    found = {}
    for node, peers in zip(nodes, each(Node.peers, nodes)):
        for other, peer in peers.items():
            point = peer["checkpoint"]
            need(point or peer["balance"] == 0, "a balance without a checkpoint")
            if point:
                for signer in (node.id, other):
                    Ed25519PublicKey.from_public_bytes(bytes.fromhex(signer)).verify(
                        bytes.fromhex(point["signatures"][signer]), bytes.fromhex(point["signed_bytes"])
                    )
                owed, forgiven = point["owed"], point["forgiven"]
                need(
                    peer["balance"] == owed[other] - forgiven[node.id] - owed[node.id] + forgiven[other],
                    "a balance does not follow from its checkpoint",
                )
                found[node.id, other] = point
    return found


def agree(nodes: Sequence[Node]) -> bool:
    points, ids = checkpoints(nodes), {node.id for node in nodes}
    return bool(points) and all(
        points.get((b, a), {}).get("signed_bytes") == point["signed_bytes"]
        for (a, b), point in points.items()
        if b in ids
    )


def rolled_back(before: Checkpoints, after: Checkpoints) -> int:
    """How many links have a total below the one that they showed before."""
    return sum(
        link not in after
        or any(
            after[link][total][side] < value for total in ("owed", "forgiven") for side, value in point[total].items()
        )
        for link, point in before.items()
    )
