"""Upgrades a loaded network of the last release to this source, one node at a time.

Run `python3 -m tools.check.last_release PROGRAM [OLD_PROGRAM]`. The old one is otherwise built from git's history.
"""

import shutil
import signal
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from . import people, releases
from .cases.listeners import Listener
from .cases.stage import Stage, fill, launch, page, publish, until, walk
from .cases.upgrade import add_user, keyed
from .ending import conclude
from .network import PATIENCE, Network
from .people import Person, Receiver
from .record import Node
from .rolling import TOPICS, Users, losses, misses, roll


class Members(Users):
    """They also talk in one private room, and follow it with `updates`."""

    def __init__(self, network: Network) -> None:
        super().__init__(network)
        self.people = {node.name: Person.new(node, "member") for node in network.nodes}
        owner, *others = self.people.values()
        self.room = owner("create", name="Lounge")["room"]
        link = owner("link", room=self.room)["link"]
        for person in others:
            person("join", link=link)
        for person in others:
            person("messages", room=self.room)
        self.cursors = {name: person("me")["cursor"] for name, person in self.people.items()}
        self.heard = {name: Counter[str]() for name in self.people}
        self.acts, self.said = Counter[str](), set[str]()

    def act(self, node: Node) -> None:
        super().act(node)
        self.acts[node.name] += 1
        if self.acts[node.name] % 4 == 0:
            text = f"line {self.acts[node.name]}"
            self.said.add(self.people[node.name]("send", room=self.room, text=text, key="1")["id"])
            self.follow(node.name)

    def follow(self, name: str) -> bool:
        """Returns whether that member has heard everything."""
        news = self.people[name]("updates", after=self.cursors[name])
        self.cursors[name] = news["cursor"]
        self.heard[name].update(it["id"] for it in news["messages"])
        if news["rebuilt"]:
            self.faults.append(f"`updates` at {name} says `rebuilt`")
        return self.said <= self.heard[name].keys()

    def mishearings(self) -> Iterator[str]:
        until(PATIENCE, lambda: all(map(self.follow, self.people)))
        for name, heard in self.heard.items():
            if heard != Counter(self.said):
                yield f"`updates` at {name} gave {len(heard)} of {len(self.said)} messages, {heard.total()} in all"


def let_expire(network: Network, relay: Node) -> dict[str, str]:
    """Starts the network, with a past that has expired. Returns cursors from before that, by topic."""
    network.configure(network.of("store"), "store", 'retention = "10s"')
    launch(network)
    cursors = {topic: page(relay, topic)["newer"] for topic in ("expired", "unused")}
    until(PATIENCE, lambda: publish(relay, "expired")[1])
    network.wait(20, 20)
    network.kill(network.nodes, signal.SIGTERM)
    network.configure(network.of("store"), "store", 'retention = "30d"')
    launch(network)
    until(PATIENCE, lambda: (page(relay, "expired", after=cursors["expired"]) or {}).get("expired"))
    return cursors


def mistold(network: Network, cursors: dict[str, str]) -> Iterator[str]:
    for node in network.nodes:
        for topic, cursor in cursors.items():
            if (body := page(node, topic, after=cursor) or {}).get("expired") != (topic == "expired"):
                yield f"an old cursor of `{topic}` gets {body} at {node.name}"


def refill(network: Network, users: Users, store: Node) -> None:
    """Has it copy its log from stores of both releases."""
    with users.turns[store.name]:
        network.kill([store], signal.SIGTERM)
        shutil.rmtree(network.data(store) / "log")
        network.start([store])
        network.await_health([store])


def upgrade(stage: Stage, successor: Path, held: ExitStack) -> Iterator[str]:
    network = stage.found(7, "relay", "relay", "relay", cells=2)
    network.configure(network.nodes, "api", 'notifications.allowed_networks = ["127.0.0.1/32"]')
    *stores, here, there, listening = network.nodes
    early, late = [here, *stores[:3]], [there, *stores[3:]]
    receivers = [held.enter_context(Receiver("127.0.0.1")) for _ in range(3)]
    pool = held.enter_context(ThreadPoolExecutor(len(network.nodes) + 2))

    def mingle(here: Node, there: Node, receiver: Receiver) -> list[str]:
        afar = next(node for node in early if node not in (here, there))
        return list(people.demand(here, there, afar, receiver, people.settle(here, there, receiver)))

    old_cursors = let_expire(network, here)
    past = people.settle(here, there, receivers[0])
    ada, users = add_user(here, "ada"), Members(network)
    once, first = keyed(ada), fill(here, 1, 30)
    latest = page(here, TOPICS[0], limit="1")
    with Listener(listening, TOPICS[0], "events") as stream:
        until(PATIENCE, lambda: stream.heard)
        running = pool.map(users.use, network.nodes)
        try:
            roll(network, users, successor, early)
            refill(network, users, stores[0])
            network.binary = stage.binary
            refill(network, users, stores[-1])
            yield from mistold(network, old_cursors)
            # Rooms that each release founds and moderates, with members on the other.
            for faults in pool.map(mingle, [stores[1], stores[3]], [stores[4], stores[2]], receivers[1:]):
                yield from faults
            roll(network, users, successor, late)
        finally:
            users.done.set()
        list(running)
        yield from misses(stream, users)
    roll(network, users, successor, [listening])
    yield from users.mishearings()
    yield from users.faults
    yield from mistold(network, old_cursors)
    yield from people.unchanged(here, there, past)
    yield from people.demand(here, there, listening, receivers[0], past)
    if keyed(ada) != once:
        yield "a user's retry across the upgrade is refused, or is a second message"
    if walk(there, TOPICS[0], "before", latest["older"]) != first.keys() - {latest["messages"][0]["id"]}:
        yield "a saved cursor does not give the messages before it"
    if {id for id, topic in users.sent.items() if topic == TOPICS[0]} - walk(
        there, TOPICS[0], "after", latest["newer"]
    ):
        yield "a saved cursor does not give the messages after it"
    users.sent.update(first)
    yield from losses(network, here, users)
    print(f"{len(users.sent)} publishes and {len(users.said)} messages in a room, over {len(network.nodes)} upgrades")


def main(successor: Path, old: Path | None = None) -> int:
    out = Path(tempfile.mkdtemp(prefix="last-release-"))
    stage, faults = Stage(old or releases.built(releases.LATEST), None, out), Counter(releases.rewritten())
    try:
        with ExitStack() as held:
            held.callback(stage.close)
            for fault in upgrade(stage, successor, held):
                faults[fault] += 1
    except BaseException:
        print(*faults, sep="\n")
        raise
    return conclude([f"{fault} ({count} times)" for fault, count in faults.items()], out)


if __name__ == "__main__":
    sys.exit(main(*(Path(it).resolve() for it in sys.argv[1:])))
