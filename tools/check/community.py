"""A community on nodes of this release and the last, through faults under load and then a wave of spam.

`python3 -m tools.check.community BINARY [SEED [OLD_BINARY]]`
"""

import json
import random
import sys
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from typing import Any

from . import local, releases
from .cases.stage import call, until
from .community_rules import CHANNELS, MODERATORS, STOPS_WITHIN, CommunityRecord, Post, View, Wave, breaches
from .ending import conclude
from .network import Network
from .people import Json, Person
from .record import Node
from .rooms import SETTLING, Member

FAULTS = (local.kill, local.pause, local.partition)
GENERAL = "00000000"
TROLLS, SPAMMERS = 8, 10
# Seconds between one spammer's sends, and for which they go on once they should have been stopped.
SPAM_PAUSE, SPAM_AFTER = 0.25, 2.0


class Mixed(Network):
    """Two stores and a relay stay on the old program."""

    def __init__(self, new: Path, old: Path, out: Path, seed: int) -> None:
        super().__init__(old, out, seed, ["store"] * 5 + ["relay"] * 3, None)
        self.programs = {node.name: old if at in (3, 4, 7) else new for at, node in enumerate(self.nodes)}
        self.upgraded = [node for node in self.nodes if self.programs[node.name] is new]

    def start(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            self.binary = self.programs[node.name]
            super().start([node])


class User(Member):
    def __init__(self, network: Mixed, node: Node, name: str) -> None:
        super().__init__(Person.new(node, name).node)
        self.name, self.is_upgraded, self.calls = f"{name} at {node.name}", node in network.upgraded, 0
        self.account: str = self("me")["account"]

    def __call__(self, kind: str, /, **fields: object) -> Any:
        self.calls += 1
        return super().__call__(kind, **fields)

    def pages(self, **place: str) -> Iterator[Json]:
        start: Json = {}
        while True:
            page = self("messages", limit=500, **place, **start)
            yield from page["messages"]
            if page["older"] is None:
                return
            start = {"before": page["older"]}


class Community:
    def __init__(self, owner: User, moderators: list[User]) -> None:
        """Each call counts, the moderators' own too."""
        self.record, self.numbers, self.moderators = CommunityRecord(), count(), moderators
        self.stop_writing, self.stop_reading = threading.Event(), threading.Event()
        self.followed: dict[str, set[str]] = {}
        self.refused = 0
        names = [f"channel-{number}" for number in range(1, CHANNELS)]
        self.room: str = owner("create_community", name="Tidepool", channels=names)["room"]
        self.link: str = owner("link", room=self.room)["link"]
        for it in moderators:
            self.join(it)
            owner("set_role", room=self.room, who=it.account, role="moderator")
        community = self.about(owner)
        self.record.setup_calls = sum(it.calls for it in [owner, *moderators])
        ids = {it["name"]: it["id"] for it in community["channels"]}
        self.record.channels = {GENERAL: "general"} | {ids[name]: name for name in names}
        self.record.roles |= {it.account: "moderator" for it in moderators}
        self.record.roles |= dict.fromkeys([owner.account, community["founder"]], "owner")

    def about(self, who: User) -> Any:
        return next(it["community"] for it in who("me")["rooms"] if it["id"] == self.room)

    def join(self, who: User) -> None:
        who("join", link=self.link)
        self.record.roles[who.account] = "member"

    def send(self, who: User, **label: str) -> str:
        text = f"m{next(self.numbers)}"
        id: str = who("send", room=self.room, text=text, key=text, **label)["id"]
        self.record.posts[id] = Post(who.account, text, **{"channel": GENERAL, **label})
        return id

    def send_unlawful(self, who: User) -> None:
        """A node that has heard of the timeout refuses it. If it has not, all must fold it."""
        try:
            self.record.unlawful.add(self.send(who))
        except RuntimeError as error:
            if "with 403: a moderator has timed you out" not in str(error):
                raise
            self.refused += 1

    def write(self, who: User, draw: random.Random) -> None:
        """A thread's root is the writer's own, so that their node has it. Some are deleted."""
        self.record.lawful.add(who.account)
        channels, roots = list(self.record.channels), list[str]()
        while not self.stop_writing.wait(draw.uniform(0, 1)):
            (act,) = draw.choices(["send", "thread", "via", "delete"], [10, 4, 1, 1])
            if act == "delete" and roots:
                who("delete", room=self.room, message=roots[-1])
                self.record.deleted.add(roots.pop())
            elif not who.is_upgraded:
                roots.append(self.send(who))
            elif act == "thread" and roots:
                self.send(who, thread=roots[-1], channel=self.record.posts[roots[-1]].channel or GENERAL)
            else:
                (channel,) = draw.choices(channels, [1 / rank for rank in range(1, len(channels) + 1)])
                roots.append(self.send(who, channel=channel, **({"via": "bridge"} if act == "via" else {})))

    def moderate(self, who: User, trolls: list[User], draw: random.Random) -> None:
        """Trolls are timed out or banned in turn. One on the old program tries to write on in a timeout."""
        for turn, troll in enumerate(trolls):
            self.stop_writing.wait(draw.uniform(2, 8))
            self.join(troll)
            self.send(troll)
            if turn % 2:
                who("ban", room=self.room, who=[troll.account])
                self.record.roles[troll.account] = None
            else:
                self.await_member(who, troll)
                who("time_out", room=self.room, who=troll.account, duration="1h")
                self.record.timed_out.add(troll.account)
                if not troll.is_upgraded:
                    self.send_unlawful(troll)
            name = f"added-{next(self.numbers)}"
            self.record.channels[who("add_channel", room=self.room, name=name)["channel"]] = name

    def follow(self, who: User, cursor: int) -> None:
        while not self.stop_reading.wait(0.25):
            if answer := call(who.node, "/v1/chat/updates", json.dumps({"after": cursor}).encode())[1]:
                cursor, seen = answer["cursor"], self.followed.get(who.name, set())
                seen = seen | {it["id"] for it in answer["messages"]}
                self.followed[who.name] = seen - {it["id"] for it in answer["deleted"]}

    def roles(self, who: User) -> dict[str, str | None]:
        return {it["account"]: it["role"] for it in who("members", room=self.room)["members"]}

    def await_member(self, who: User, other: User) -> None:
        until(SETTLING, lambda: other.account in self.roles(who))

    def view(self, who: User) -> View:
        view = View(who.is_upgraded, self.roles(who), followed=self.followed.get(who.name, set()))
        for it in who.pages(room=self.room):
            thread = (it.get("thread") or {}).get("id")
            view.posts[it["id"]] = Post(it["account"], it["text"], it.get("channel"), thread, it.get("via"))
            if it.get("folded"):
                view.folded[it["id"]] = it["folded"]
        if who.is_upgraded:
            view.channels = {it["id"]: it["name"] for it in self.about(who)["channels"]}
            view.by_channel = [(id, it["id"]) for id in view.channels for it in who.pages(room=self.room, channel=id)]
            members = who("members", room=self.room)["members"]
            view.timed_out = {it["account"] for it in members if it["role"] and it["timed_out_until"]}
        return view

    def settle(self, readers: list[User], pool: ThreadPoolExecutor) -> list[str]:
        def is_sound() -> bool:
            self.record.views = dict(zip([it.name for it in readers], pool.map(self.view, readers), strict=True))
            return not any(breaches(self.record))

        until(SETTLING, is_sound)
        return list(breaches(self.record))

    def spam(self, who: User, stop: threading.Event, accepted: list[float]) -> None:
        """A refusal that is not the community's is tried again, so that the record has each post that is stored."""
        while not stop.wait(SPAM_PAUSE):
            began, text = time.monotonic(), f"s{next(self.numbers)}"
            status, answer = who.attempt("send", room=self.room, text=text, key=text)
            if status == 200:
                self.record.posts[answer["id"]] = Post(who.account, text, GENERAL)
                self.record.unlawful.add(answer["id"])
                accepted += [began] * who.is_upgraded
            elif status == 403:
                self.record.refused.add(text)
            else:
                raise RuntimeError(f"a send of {who.name} got {status}: {answer}")

    def stop_a_wave(self, spammers: list[User], readers: list[User], pool: ThreadPoolExecutor) -> Wave:
        def unfolded(who: User) -> set[str]:
            return {it["account"] for it in who.pages(room=self.room) if not it["folded"]}

        stop, accepted, began = threading.Event(), list[float](), time.monotonic()
        list(pool.map(self.join, spammers))
        spamming = [pool.submit(self.spam, it, stop, accepted) for it in spammers]
        try:
            until(SETTLING, lambda: len(accepted) >= 5 * SPAMMERS)
            recent = f"{round(time.monotonic() - began) + 10}s"
            self.moderators[0]("set_rules", room=self.room, entry="approval", recent=recent)
            acted = time.monotonic()
            time.sleep(STOPS_WITHIN)
            upgraded = [it for it in readers if it.is_upgraded]
            shown = dict(zip([it.name for it in upgraded], pool.map(unfolded, upgraded), strict=True))
            list(pool.map(self.send, readers))
            time.sleep(SPAM_AFTER)
        finally:
            stop.set()
        for it in spamming:
            it.result()
        return Wave({it.account for it in spammers}, [it - acted for it in accepted], shown)

    def ban(self, accounts: set[str]) -> None:
        self.moderators[-1]("ban", room=self.room, who=sorted(accounts))
        self.record.roles |= dict.fromkeys(accounts)


def check(network: Mixed) -> list[str]:
    network.start(network.nodes)
    network.await_health(network.nodes)
    nodes, new = network.nodes, network.upgraded

    def draw() -> random.Random:
        return random.Random(network.random.random())

    with ThreadPoolExecutor(32) as pool:

        def users(kind: str, homes: list[Node]) -> list[User]:
            return list(pool.map(lambda at: User(network, homes[at], f"{kind}{at}"), range(len(homes))))

        owner, *moderators = users("staff", [new[-1], *new[1 : 1 + MODERATORS]])
        members = users("member", [new[0], nodes[3], nodes[-1]])
        trolls, spammers = users("troll", nodes[::-1][:TROLLS]), users("spammer", (nodes * 2)[:SPAMMERS])
        community, readers = Community(owner, moderators), [owner, *moderators, *members]
        record = community.record
        list(pool.map(community.join, members))
        try:
            for it in readers:
                if it.is_upgraded:
                    pool.submit(community.follow, it, it("me")["cursor"])
            writers = [pool.submit(community.write, it, draw()) for it in readers]
            for at, it in enumerate(moderators):
                writers.append(pool.submit(community.moderate, it, trolls[at::MODERATORS], draw()))
            for fault in FAULTS:
                network.wait(3, 3)
                print(fault.__name__, flush=True)
                fault(network)
            community.stop_writing.set()
            for writer in writers:
                writer.result()
            network.await_health(nodes)
            if faults := community.settle(readers, pool):
                return faults
            record.wave = wave = community.stop_a_wave(spammers, readers, pool)
            if faults := community.settle(readers, pool):
                return faults
            community.ban(wave.spammers)
            faults = community.settle(readers, pool)
        finally:
            community.stop_writing.set()
            community.stop_reading.set()
    counts = {
        "threads": sum(it.thread is not None for it in record.posts.values()),
        "deletions": len(record.deleted),
        "spam": len(wave.accepted),
        "tries in a timeout": community.refused
        + sum(record.posts[it].account in record.timed_out for it in record.unlawful),
    }
    print(f"{CHANNELS} channels and {MODERATORS} moderators took {record.setup_calls} calls")
    print(f"{len(record.posts)} acknowledged posts: {counts}")
    print(f"the last spam that an upgraded node took began {max(wave.accepted, default=0):+.2f} s from the action")
    return [*faults, *(f"the load had no {kind}" for kind, number in counts.items() if not number)]


def main(binary: str, seed: str = "1", old: str | None = None) -> int:
    out = Path(tempfile.mkdtemp(prefix="community-"))
    last = Path(old).resolve() if old else releases.built(releases.LATEST)
    network = Mixed(Path(binary).resolve(), last, out / "net", int(seed))
    try:
        faults = check(network)
    finally:
        network.stop()
    return conclude(faults, out)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
