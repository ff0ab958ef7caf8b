"""The retries of `unban`, `invite`, `leave`, `close_links` and `join` are acknowledged with nothing published, and the changes are lost.

A relay and one store are cut off between a call's read and its publish. The change reaches only that store, and the call gets 503. The
store's stream shows it to the relay. The store dies, and the partition ends. The retry gets 200, since the relay has seen the change.
No other node ever does. Each of many rooms has one chance, since the store must be the source of the log's stream. Round trips of 300 ms
make it easy to hit the moment.

Names of cases as arguments choose some. --control: the partition begins before the calls, which fail in the same way.
"""

import sys
import time
from collections.abc import Sequence

from ..drivers.api import Json
from ..drivers.network import Network, busiest_source
from ..drivers.people import Person
from ..drivers.steps import CONTROL, each, finish, need

ROOMS = 24


class Case:
    kind, lead = "private", 0.15  # the call begins so long before the partition

    def __init__(self, n: int) -> None:
        self.room: str = ada.do("create", name=f"room{n}", kind=self.kind)["room"]
        self.link = ada.do("link", room=self.room)["link"]
        bob.do("join", link=self.link)
        self.prepare()

    def prepare(self) -> None:
        pass

    def call(self) -> tuple[Person, str, Json]:
        raise NotImplementedError

    def holds(self) -> object:
        raise NotImplementedError


class Unban(Case):
    kind = "public"

    def prepare(self) -> None:
        ada.do("remove", room=self.room, who=cy.id, ban=True)

    def call(self) -> tuple[Person, str, Json]:
        return ada, "unban", {"room": self.room, "who": cy.id}

    def holds(self) -> bool:
        return cy.insist("join", link=self.link)[0] == 200


class Invite(Case):
    def call(self) -> tuple[Person, str, Json]:
        return ada, "invite", {"room": self.room, "who": cy.id}

    def holds(self) -> bool:
        return cy.insist("accept", invitation=cy.invitation(self.room))[0] == 200


class Leave(Case):
    def prepare(self) -> None:
        dee.do("join", link=self.link)

    def call(self) -> tuple[Person, str, Json]:
        return dee, "leave", {"room": self.room}

    def holds(self) -> bool:
        return dee.id not in bob.roles(self.room)


class Undo(Case):
    """`close_links` with `undo`, whose second round is hit. Bob came by the link, and must be out."""

    lead = 0.8

    def call(self) -> tuple[Person, str, Json]:
        return ada, "close_links", {"room": self.room, "undo": True}

    def holds(self) -> bool:
        return bob.insist("send", room=self.room, text="still here")[0] != 200


class Remove(Case):
    """Its second round is hit. Bob must be out, and the link closed."""

    lead = 0.8

    def call(self) -> tuple[Person, str, Json]:
        return ada, "remove", {"room": self.room, "who": bob.id}

    def holds(self) -> bool:
        return (
            bob.insist("send", room=self.room, text="still here")[0] != 200 and cy.ask("join", link=self.link)[0] != 200
        )


class Join(Case):
    kind = "public"

    def call(self) -> tuple[Person, str, Json]:
        return dee, "join", {"link": self.link}

    def holds(self) -> bool:
        return dee.id in bob.roles(self.room)


kinds = [
    it
    for it in (Unban, Invite, Leave, Undo, Remove, Join)
    if it.__name__.lower() in sys.argv or all(it[0] == "-" for it in sys.argv[1:])
]
with Network() as net:
    *stores, near, far = net.start(5, 2, rtt="300ms")
    ada, dee, bob, cy = (
        Person(node, name, rate=10_000) for node, name in ((near, "ada"), (near, "dee"), (far, "bob"), (far, "cy"))
    )
    cases = each(lambda n: kinds[n % len(kinds)](n), range(ROOMS * len(kinds)), threads=48)
    time.sleep(3)
    store = busiest_source(stores, lambda: each(lambda it: ada.do("describe", room=it.room, description="x"), cases))
    time.sleep(4)

    # A node has 64 reads under way, so the cases take turns by their leads.
    moment = time.monotonic() + 1.5

    def first_try(case: Case | None) -> int | None:
        if case is None:
            time.sleep(0 if CONTROL else moment - time.monotonic())
            net.cut([near, store], "to ")  # what is on its way still arrives
            time.sleep(0.45)
            net.cut([near, store])
            return None
        time.sleep(max(0, moment - case.lead - time.monotonic()))
        who, call, fields = case.call()
        return who.ask(call, **fields)[0]

    tries = each(first_try, [None, *cases], threads=len(cases) + 1)[1:]
    failed = [case for case, code in zip(cases, tries) if code == 503]
    need(failed, f"set-up: the first tries got {set(tries)}")
    store.kill()
    net.heal()
    time.sleep(20)

    def retry(case: Case) -> bool:
        who, call, fields = case.call()
        return who.insist(call, **fields)[0] == 200

    acked = [case for case, is_acked in zip(failed, each(retry, failed)) if is_acked]
    time.sleep(30)
    lost = [case for case, holds in zip(acked, each(lambda it: it.holds(), acked)) if not holds]

    def count(some: Sequence[Case], kind: type[Case]) -> int:
        return sum(type(it) is kind for it in some)

    finish(
        not lost,
        "acknowledged retries that do not hold on another node 30 s later: "
        + ", ".join(f"{it.__name__.lower()} {count(lost, it)} of {count(acked, it)}" for it in kinds),
    )
