"""The nodes under test, and the record of what clients sent and got back: one JSON event a line.

All times are seconds on the clock of the one machine that records.
"""

import gc
import json
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, NamedTuple, TypeVar, get_args

NO_ANSWER = 0
STATUS = {"invalid": 400, "throttled": 429, "over_quota": 429, "overloaded": 503, "unavailable": 503}
ADVERSARIES = ("freeloader", "liar", "non_signer", "minimal_server", "taker", "sybil")
# A second process with a store's key. Its users are owed right answers, but no service.
TWIN = "twin"
# Nor are those of a store that is revoked in the course of the run.
REVOKED = "revoked"
STORE_BYTES = 2_000_000_000


@dataclass
class Node:
    name: str
    id: str
    roles: list[str]
    api: str
    token: str
    irc: str = ""

    @property
    def adversary(self) -> str | None:
        return next((role for role in self.roles if role in ADVERSARIES), None)

    @property
    def honest(self) -> bool:
        return self.adversary is None and TWIN not in self.roles and REVOKED not in self.roles


class Message(NamedTuple):
    """Sorts in the order of history."""

    sent_at: int
    id: str
    fingerprint: str
    """Of the topic, origin, sender and payload. No two publishes share one. IRC shows too little to make it."""


@dataclass
class Call:
    node: str
    start: float
    end: float
    status: int
    error: str = ""
    reason: str = ""
    retry_after: bool = False
    via: str = "http"
    """Or `websocket`, or `irc`."""


@dataclass(kw_only=True)
class Publish(Call):
    """One attempt. A writer finishes with one message before it sends the next."""

    topic: str
    writer: int
    fingerprint: str
    message: Message | None = None
    copies: list[str] = field(default_factory=list)
    stamp: int | None = None
    """The time that the client chose for it, if any."""
    size: int = 0


@dataclass(kw_only=True)
class Page(Call):
    """One step of a reader. Its first is the latest page, and each later one follows the cursor of the last."""

    topic: str
    reader: int
    forwards: bool
    limit: int
    messages: list[Message] = field(default_factory=list)
    last: bool = False
    """The node said that nothing lies further in the reader's direction."""
    partial: bool = False
    """The reader would take a page that is not complete."""
    complete: bool = True
    expired: bool = False
    unverified: int = 0


@dataclass(kw_only=True)
class Subscribe(Call):
    """A reader's first stream, or one that resumes from the last event that it got."""

    topic: str
    reader: int


@dataclass(kw_only=True)
class Mistake(Call):
    """A request that is wrong on purpose."""

    what: str
    expected: int


@dataclass
class Delivery:
    """An event on the stream that its reader opened last."""

    reader: int
    at: float
    message: Message


@dataclass
class Notice:
    """What that stream said beside messages: `interrupted`, `live` or `expired`. Its last is `ended`, by either side."""

    reader: int
    at: float
    kind: str
    error: str = ""


@dataclass(kw_only=True)
class Peers(Call):
    """Each node is polled all the time."""

    peers: list[dict[str, Any]] = field(default_factory=list)
    """The accounts that differ from the node's last answer."""
    forgotten: list[str] = field(default_factory=list)
    """Those that it no longer lists."""


@dataclass
class Health(Call):
    """A poll of /v1/health."""


@dataclass
class Note:
    """What the API cannot show, as told by whoever causes the faults."""

    at: float
    kind: str
    node: str = ""


NOTES = {
    "down": "this node is about to be stopped, killed or frozen, or has yet to start",
    "up": "this node has just been started or thawed",
    "cut": "a partition is about to begin",
    "heal": "every partition has just ended",
    "disk": "this stopped node's data was emptied, swapped or damaged",
    "full": "this node's disk is about to fill",
    "freed": "this node's disk has room again",
    "leave": "this store is about to leave",
    "revoke": "this store's invitation is about to be revoked",
    "clock": "this node's clock is about to be set",
    "wild": "this node's clock is about to be more than 15 minutes off",
    "tame": "this node's clock is no longer that far off",
    "twin": "a second process is about to run with this store's key",
    "single": "that process has stopped",
    "upgrade": "this stopped node's program was replaced by a later release",
    "overload": "this store is about to be asked for more than it can serve",
    "relief": "that load has ended",
}

Event = Publish | Page | Subscribe | Mistake | Delivery | Notice | Peers | Health | Note
KINDS = {kind.__name__: kind for kind in get_args(Event)}
E = TypeVar("E")


def read_nodes(path: Path) -> list[Node]:
    nodes = json.loads(path.read_text())["nodes"]
    return [Node(n["name"], n["id"], n["roles"], n["api"], n["token"], n.get("irc", "")) for n in nodes]


class Journal:
    """Appends each event in one write, so threads and processes can share the file."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("ab", buffering=0)

    def add(self, event: Event) -> None:
        self.file.write(json.dumps([type(event).__name__, vars(event)], separators=(",", ":")).encode() + b"\n")


def parse(line: str) -> Event:
    kind, fields = json.loads(line)
    if fields.get("message"):
        fields["message"] = Message(*fields["message"])
    if "messages" in fields:
        fields["messages"] = [Message(*message) for message in fields["messages"]]
    event: Event = KINDS[kind](**fields)
    return event


def identify(events: list[Event]) -> list[Event]:
    """Gives IRC's deliveries the fingerprints that their ids had elsewhere, and drops those of failed publishes."""
    known = {it.message[:2]: it.message for it in events if isinstance(it, Publish) and it.message}
    for event in events:
        if isinstance(event, Delivery) and not event.message.fingerprint:
            event.message = known.get(event.message[:2], event.message)
    return [event for event in events if not isinstance(event, Delivery) or event.message.fingerprint]


class Record:
    """A finished run. `disks` has the message ids on each store that remains, if they were listed."""

    def __init__(self, nodes: list[Node], events: Iterable[Event], disks: dict[str, set[str]] | None = None) -> None:
        self.nodes = {node.name: node for node in nodes}
        self.events = identify(list(events))
        self.disks = disks
        self.kinds: dict[type, list[Any]] = {}
        self.notes = self.all(Note)
        for name in (note.node for note in self.notes if note.kind == "revoke"):
            self.nodes[name] = replace(self.nodes[name], roles=[*self.nodes[name].roles, REVOKED])
        self.attempts: dict[str, list[Publish]] = defaultdict(list)
        self.acknowledged: dict[str, dict[Message, float]] = defaultdict(dict)
        """For each topic, when each message was first acknowledged."""
        for publish in self.all(Publish):
            self.attempts[publish.fingerprint].append(publish)
            if publish.message:
                self.acknowledged[publish.topic].setdefault(publish.message, publish.end)
        self.polls: dict[str, list[Peers]] = defaultdict(list)
        for poll in self.all(Peers):
            self.polls[poll.node].append(poll)

    def all(self, kind: type[E]) -> list[E]:
        if kind not in self.kinds:
            self.kinds[kind] = [event for event in self.events if isinstance(event, kind)]
        return self.kinds[kind]

    def first_sent(self, message: Message) -> float:
        return self.attempts[message.fingerprint][0].start

    def noted(self, kind: str, node: str, start: float, end: float) -> int:
        return sum(note.kind == kind and note.node == node and start <= note.at <= end for note in self.notes)

    def spans(self, begins: str, ends: str, node: str | None = None) -> list[tuple[float, float]]:
        """From each note of one kind, on `node` or on any, to that node's next of the other."""
        spans = []
        for note in self.notes:
            if note.kind == begins and node in (None, note.node):
                later = (it.at for it in self.notes if (it.kind, it.node) == (ends, note.node) and it.at > note.at)
                spans.append((note.at, min(later, default=math.inf)))
        return spans


def read_record(nodes: Path, record: Path, disks: list[Path]) -> Record:
    # Millions of events, none of them garbage.
    gc.disable()
    with record.open() as lines:
        held = {str(path): set(path.read_text().split()) for path in disks}
        return Record(read_nodes(nodes), map(parse, lines), held or None)
