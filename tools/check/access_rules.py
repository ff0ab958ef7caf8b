"""What a run of `access` was told and what it saw, and the rules that this must keep."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

# The seconds within which an end holds on every sibling.
REVOCATION = 60
REFUSED = (401, 403)


@dataclass(eq=False)
class Secret:
    """A token, or the code of a link, which a call has acknowledged."""

    name: str
    text: str
    is_link: bool = False
    doubted: float = math.inf
    """When the first call began that may have ended it."""
    ended: float = math.inf
    """When one was acknowledged."""
    ended_on: str = ""

    @property
    def is_live(self) -> bool:
        return self.doubted == math.inf


class Try(NamedTuple):
    secret: Secret
    node: str
    started: float
    """When that node's process did."""
    start: float
    end: float
    status: int
    is_due: bool
    """The node is one that must know the secret."""


class Sight(NamedTuple):
    """What a node showed of an account, once it had had time to catch up."""

    node: str
    what: str
    value: object
    allowed: list[object]
    """The last value that was acknowledged, and those of the calls that have failed since."""


@dataclass
class AccessRecord:
    tries: list[Try] = field(default_factory=list)
    sights: list[Sight] = field(default_factory=list)


def breaches(record: AccessRecord) -> Iterator[str]:
    refused: dict[tuple[Secret, str], float] = {}
    for it in sorted(record.tries, key=lambda it: it.start):
        secret, where = it.secret, f"{it.secret.name} on {it.node}"
        if it.status in REFUSED and it.is_due and it.end < secret.doubted:
            yield f"an acknowledged token or link is lost: {where}"
        if it.start < secret.ended:
            continue
        if it.status in REFUSED:
            refused.setdefault((secret, it.node), it.end)
        elif it.status != 200:
            continue
        elif it.node == secret.ended_on:
            yield f"it works on the node that has ended it: {where}"
        elif it.started > secret.ended:
            yield f"it works on a node that has started since its end: {where}"
        elif it.start > refused.get((secret, it.node), math.inf):
            yield f"it works again: {where}"
        elif it.start > secret.ended + REVOCATION:
            yield f"it works a minute after its end: {where}"
    for node, what, value, allowed in record.sights:
        if value not in allowed:
            yield f"an acknowledged setting is lost: {what} on {node} is {value}, and not one of {allowed}"
