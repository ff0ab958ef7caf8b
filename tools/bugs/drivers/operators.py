"""A network for cases about its operators' commands and files, which counts the publishes that it is given."""

import random
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from .network import Network
from .node import Node
from .programs import BINARY, Done, last_release, ledgerpost
from .steps import assume, each, say, within

Refusals = Counter[tuple[str, int, str | None]]
"""By node, status and message."""


class OperatedNetwork(Network):
    """The node "a" is the founder's. Logs are outside the nodes' folders, which cases copy and replace."""

    command_timeout = 60

    def __init__(self, program: Path = BINARY) -> None:
        super().__init__(program=program)
        self.keepers: set[Node] = set()
        self.acked: dict[str, str] = {}
        """The topic of each id."""
        self.refused: Counter[tuple[int, str]] = Counter()

    def cli(self, *args: object) -> Done:
        return ledgerpost(*args, program=self.program, cwd=self.folder, timeout=self.command_timeout)

    def join(
        self, name: str, operator: str | None, store: str | None = "20GB", *flags: object, address: str = ""
    ) -> Node:
        node = super().join(name, operator, store, *flags, address=address)
        node.grace, node.log_file = 30, self.folder / f"{name}.log"
        if store:
            self.keepers.add(node)
        return node

    def node(self, name: str, store: str | None = None, settings: str = "", more: str = "") -> Node:
        """Starts a new operator's node, with `settings` in [store] and `more` at the config's end."""
        node = self.join(name, "founder", store) if name == "a" else self.add(store, name)
        if store:
            node.edit("\n[store]\n", f"\n[store]\n{settings}\n")
        node.config.write_text(f"{node.config.read_text()}\n{more}\n")
        return node.start()

    def stores(self, count: int = 3, settings: str = "", everywhere: str = "") -> list[Node]:
        nodes = [self.node(name, "20GB", settings, everywhere) for name in "abcdefgh"[:count]]
        assume(self.all_ready(60), "the stores did not become ready")
        return nodes

    def mixed_stores(self) -> list[Node]:
        """Three that a relay of any release can use."""
        later, self.program = self.program, last_release()
        stores, self.program = self.stores(), later
        return stores

    def add_store(self, name: str, operator: str = "", *flags: str, wait: float = 40) -> Node:
        """Invites the operator if need be, joins, starts, and gives the store some time to become ready."""
        operator = operator or name
        if not (self.folder / f"{operator}.json").exists():
            self.invite(operator)
        node = self.join(name, operator, "20GB", *flags).start()
        if wait and not within(wait, node.ready):
            say(f"{node} is not ready after {wait} s: {node.health()}")
        return node

    def up(self) -> list[Node]:
        return [node for node in self.nodes if node.running()]

    def all_ready(self, seconds: float = 40) -> bool:
        return within(seconds, lambda: all(node.ready() for node in self.up()))

    def write(self, node: Node, topic: str, size: int = 60) -> int:
        status, reply = node.publish(topic, f"{random.random()} ".ljust(size, "x"))
        if status == 201:
            self.acked[reply["id"]] = topic
        else:
            self.refused[status, reply.get("message", "")[:230]] += 1
        return status

    def fill(self, count: int, topics: int = 32) -> Counter[int]:
        """The statuses of so many publishes, through any running nodes."""
        nodes = self.up()
        return Counter(each(lambda n: self.write(random.choice(nodes), f"t{n % topics}"), range(count), threads=8))

    def read(self, nodes: Sequence[Node] = ()) -> tuple[Counter[str], Refusals]:
        """How many acknowledged messages each node's whole pages lack or repeat, and the refusals."""
        wanted = defaultdict(set)
        for key, topic in list(self.acked.items()):
            wanted[topic].add(key)
        holes: Counter[str] = Counter()
        refusals: Refusals = Counter()

        def one(node: Node, topic: str) -> None:
            ids: list[str] = []
            status, page = node.page(topic, limit=500)
            while status == 200:
                ids += [message["id"] for message in page["messages"]]
                if page["older"] is None:
                    break
                status, page = node.page(topic, limit=500, before=page["older"])
            if status != 200:
                refusals[node.name, status, page.get("message")] += 1
            elif lacking := len(wanted[topic] - set(ids)) + len(ids) - len(set(ids)):
                holes[node.name] += lacking

        each(lambda job: one(*job), [(node, topic) for node in nodes or self.up() for topic in wanted], threads=16)
        return holes, refusals

    def copies(self) -> dict[int, int]:
        """How many acknowledged messages are on 0, 1, 2, and 3 or more of the running stores' disks."""
        acked = list(self.acked)
        disks = [node.held() for node in self.up() if node in self.keepers]
        return dict(sorted(Counter(min(3, sum(key in disk for disk in disks)) for key in acked).items()))
