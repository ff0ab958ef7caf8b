"""Access that was ended stays ended, and nothing acknowledged is lost: `python3 -m tools.check.access BINARY [SEED]`.

An operator begins with one node, and goes on with up to four siblings. In each step her users change a few things, a
fault follows at once, she does what her nodes ask for, and all that was ever acknowledged is tried on each of them.
"""

import random
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from .access_operator import Operator
from .access_rules import breaches
from .access_users import Failed, User, Users
from .cases.stage import DAY
from .ending import conclude
from .network import PATIENCE, Network
from .people import Person
from .record import Node

STORES, SIBLINGS, USERS, CHANGES = 3, 4, 4, 3
RETENTION = 40
# The network may forget an account's settings if no node renews them for half a retention.
UNTENDED = RETENTION * 0.4
WRONG = 40 * DAY

Change = Callable[[Node, User], None]
Fault = Callable[[Node], None]


class Breach(Exception):
    """The model is of no use after the first."""


class Run:
    def __init__(self, network: Network, seed: int) -> None:
        self.network, self.operator, self.random = network, Operator(network), random.Random(seed)
        self.relays = network.nodes[STORES:]
        self.serving, self.spare = self.relays[:1], self.relays[1:]
        self.operator.start(*network.nodes)
        network.await_health(network.nodes)
        self.model = it = Users(self.operator, Person(network.nodes[0]))
        self.settings: list[Change] = [it.rename, it.set_level, it.ignore]
        self.ends: list[Change] = [it.revoke_device, it.revoke_user, it.reset]
        self.others: list[Change] = [it.add_device, it.add_link, it.sign_up, it.close_links]
        self.deck: list[Change] = []
        self.began, self.is_over = time.time(), threading.Event()

    def change(self, change: Change, node: Node, user: User) -> None:
        self.network.tell(f"{change.__name__} through {node.name}, {user.name}")
        try:
            change(node, user)
        except Failed as failure:
            self.network.tell(f"  {change.__name__} has failed: {failure}")
            if self.model.patience:
                self.tend()

    def change_some(self, last: Node) -> None:
        """Each kind has its turn. The last goes through the node that is about to fail."""
        it = self.model
        for node in [*self.random.choices(self.serving, k=CHANGES - 1), last]:
            self.fill(node)
            if not self.deck:
                self.deck = [*self.settings, *self.ends, *self.others, it.add_link, it.replace_admin_token]
                self.random.shuffle(self.deck)
            self.change(self.deck.pop(), node, self.random.choice(it.users))

    def fill(self, node: Node) -> None:
        while len(self.model.users) < USERS:
            try:
                self.model.add_user(node)
            except Failed:
                self.operator.tend(node)

    def change_in_trouble(self, node: Node) -> None:
        """One try of each, which may fail. Any that succeeds must hold."""
        self.model.patience = 0
        changes = [self.model.add_user, self.random.choice(self.settings), self.random.choice(self.ends)]
        with ThreadPoolExecutor() as pool:
            users = self.random.sample(self.model.users, len(changes))
            list(pool.map(self.change, changes, [node] * len(changes), users))
        self.model.patience = PATIENCE

    def tend(self) -> None:
        for node in self.serving:
            if self.operator.tend(node):
                self.model.doubt(self.model.links())

    @contextmanager
    def outage(self, *nodes: Node) -> Iterator[None]:
        """The promises end if no sibling serves for too long, as on a machine that is starved."""
        began = time.time()
        yield
        self.tend()
        if all(it in nodes for it in self.serving) and time.time() - began > UNTENDED:
            self.network.tell(f"nobody has served for {time.time() - began:.0f} s, so the model begins anew")
            self.model.forget()

    def put_back(self, node: Node) -> None:
        backup = self.random.choice(self.operator.backups[node.name])
        self.network.tell(f"{node.name} gets {backup.name}")
        self.operator.restore(node, backup)

    def kill(self, node: Node) -> None:
        with self.outage(node):
            self.operator.stop(node)
            self.operator.start(node)

    def cut_all_power(self, _: Node) -> None:
        nodes = [it for it in self.network.nodes if it.name in self.network.running]
        with self.outage(*nodes):
            self.network.cut_power(nodes)
            self.operator.start(*nodes)

    def restore(self, node: Node) -> None:
        with self.outage(node):
            self.operator.stop(node, gently=self.random.random() < 0.5)
            self.put_back(node)
            self.operator.start(node)

    def restore_all(self, _: Node) -> None:
        with self.outage(*self.serving):
            self.network.kill(self.serving)
            for node in self.serving:
                self.put_back(node)
            self.operator.start(*self.serving)

    def cut_off(self, node: Node) -> None:
        with self.outage(node):
            self.network.cut([node])
            time.sleep(0.2)
            self.change_in_trouble(node)
            self.network.heal()

    def cut_off_and_restore(self, node: Node) -> None:
        with self.outage(node):
            self.network.cut([node])
            time.sleep(0.2)
            self.change_in_trouble(node)
            self.operator.stop(node)
            self.put_back(node)
            self.operator.start(node)

    def mislead(self, nodes: list[Node], meanwhile: Callable[[], None]) -> None:
        with self.outage(*nodes):
            offset = self.random.choice([WRONG, -WRONG])
            for node in nodes:
                self.network.set_clock(node, offset)
            meanwhile()
            for node in nodes:
                self.network.set_clock(node, 0)

    def set_all_clocks_wrong(self, node: Node) -> None:
        def meanwhile() -> None:
            time.sleep(RETENTION / 8)
            self.change_in_trouble(node)

        self.mislead(self.network.nodes, meanwhile)

    def start_with_a_wrong_clock(self, node: Node) -> None:
        def meanwhile() -> None:
            self.operator.stop(node)
            self.operator.start(node)
            time.sleep(3)

        self.mislead([node], meanwhile)

    def add_sibling(self, through: Node) -> None:
        if not self.operator.secret.exists():
            self.operator.write_secret(through)
        if self.spare:
            self.network.tell(f"{self.spare[0].name} joins")
            self.operator.add(self.spare[0])
            self.serving.append(self.spare.pop(0))

    def remove_sibling(self, through: Node) -> None:
        if others := [it for it in self.serving if it != through]:
            self.serving.remove(node := self.random.choice(others))
            self.network.tell(f"{node.name} goes")
            self.operator.remove(self.operator.ids[node.name], through)
            self.spare.append(node)

    def rebuild(self, node: Node) -> None:
        with self.outage(node):
            self.operator.stop(node)
            lost = self.operator.replace_machine(node)
            self.model.doubt([self.model.admins.pop(node.name)])
            self.operator.start(node)
            self.operator.add(node)
            self.operator.remove(lost, node)
        self.operator.back_up(node)

    def step(self, fault: Fault) -> None:
        node = self.random.choice(self.serving)
        print(f"{time.time() - self.began:5.1f} s  {fault.__name__}, {node.name}", flush=True)
        self.operator.back_up(self.random.choice(self.serving))
        self.change_some(node)
        self.fill(node)
        self.model.follow_admin(node)
        fault(node)
        self.audit()

    def audit(self) -> None:
        self.tend()
        self.model.audit(self.serving)
        if any(breaches(self.model.record)):
            raise Breach

    def steps(self, *faults: Fault) -> None:
        for fault in self.random.sample(faults, len(faults)):
            self.step(fault)

    def pry(self, node: Node) -> None:
        """Tries what has ended, whatever state the node is in, and most often the latest."""
        draw = random.Random(node.name)
        while not self.is_over.wait(0.05):
            if ended := sorted((it for it in self.model.secrets if it.ended_on), key=lambda it: -it.ended):
                secret = ended[int(len(ended) * draw.random() ** 2)]
                if not secret.is_link:
                    self.model.attempt(node, secret, is_due=False)

    def play(self) -> None:
        for node in self.relays:
            self.operator.back_up(node)
        self.steps(self.restore, self.cut_off_and_restore, self.set_all_clocks_wrong)
        for _ in range(SIBLINGS - 1):
            self.step(self.add_sibling)

        # One stays off until the network has forgotten all that it has seen, and the first removal too.
        self.serving.remove(sleeper := self.random.choice(self.serving))
        self.operator.stop(sleeper)
        # A backup from before it joined would show a known issue, `sibling_that_was_off_is_told_to_confirm`.
        self.operator.backups[sleeper.name].clear()
        self.operator.back_up(sleeper)
        self.step(self.remove_sibling)
        removed = time.time()
        self.steps(
            *(self.kill, self.cut_all_power, self.restore, self.restore_all, self.cut_off, self.cut_off_and_restore),
            *(self.start_with_a_wrong_clock, self.set_all_clocks_wrong, self.add_sibling, self.rebuild),
        )
        time.sleep(max(0, removed + RETENTION * 1.25 - time.time()))
        print(f"{time.time() - self.began:5.1f} s  {sleeper.name} comes back", flush=True)
        if self.random.random() < 0.5:
            self.put_back(sleeper)
        self.operator.start(sleeper)
        self.serving.append(sleeper)
        self.audit()
        self.steps(self.restore, self.remove_sibling)
        self.step(self.restore_all)


def check(run: Run) -> Iterator[str]:
    with ThreadPoolExecutor(SIBLINGS) as pool:
        priers = [pool.submit(run.pry, node) for node in run.relays]
        try:
            run.play()
        except (Breach, RuntimeError) as error:
            yield f"the run has stopped: {error!r}"
        finally:
            run.is_over.set()
    for prier in priers:
        prier.result()
    record = run.model.record
    yield from dict.fromkeys(breaches(record))
    secrets = {it.secret for it in record.tries}
    ended = sum(bool(it.ended_on) for it in secrets)
    if ended < USERS:
        yield "hardly any end was acknowledged"
    print(f"{len(record.tries)} tries of {len(secrets)} tokens and links, of which {ended} had ended")
    print(f"{len(record.sights)} looks at settings, in {time.time() - run.began:.0f} s")


def main(binary: str, seed: str = "1") -> int:
    out = Path(tempfile.mkdtemp(prefix="access-"))
    network = Network(Path(binary).resolve(), out / "net", int(seed), ["store"] * STORES + ["relay"] * SIBLINGS, None)
    network.configure(network.of("store"), "store", f'retention = "{RETENTION}s"')
    try:
        faults = list(check(Run(network, int(seed))))
    finally:
        network.stop()
    return conclude(faults, out)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
