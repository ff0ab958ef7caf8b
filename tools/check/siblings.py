"""Three siblings fail in turn under load: `python3 -m tools.check.siblings BINARY [SEED]`.

With `--users N` in place of a seed, it times the starts of siblings that have so many users.
"""

import json
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace
from itertools import count
from pathlib import Path
from typing import Any

from . import api
from .cases.stage import call, until
from .ending import conclude
from .network import Network
from .people import PATIENCE, Person, Receiver, changes
from .record import NO_ANSWER, Node
from .sibling_choices import PATH, Chooser, chosen

# The promises, in seconds: for a send or a read, for a revocation, for a read mark, and for a start.
OUTAGE, REVOCATION, MARKS, START = 5, 60, 300, 30
# How long a client waits for one sibling, and how long a fault lasts.
WAIT, FAULT = 2.0, 7
MAX_FAILOVERS = 16
RATE, STORES = 1000, 5
SPAM_PAUSE = 2.0
EDITED = ", edited"


def ask(node: Node, path: str, fields: object = None, timeout: float = WAIT) -> tuple[int, Any]:
    connection = api.Connection(node)
    connection.http.timeout = timeout
    with closing(connection.http):
        answer, body = connection.call(path, None if fields is None else json.dumps(fields).encode())
    return answer.status, answer.reason if body is None else body


class Void(Exception):
    """A send has crossed a purge, of which its sibling had yet to hear."""


@dataclass
class Client:
    """Fails over as docs/siblings.md says, and knows only what the API has told it."""

    node: Node
    urls: list[str] = field(default_factory=list)

    def learn(self) -> "Client":
        self.urls = [it["url"] for it in ask(self.node, "/v1/siblings", timeout=PATIENCE)[1]["siblings"]]
        return self

    def move(self, api: str | None = None) -> None:
        following = self.urls[(self.urls.index(self.node.api) + 1) % len(self.urls)]
        self.node = replace(self.node, api=api or following)

    def __call__(self, kind: str, failovers: int = 0, **fields: Any) -> Any:
        deadline = time.time() + PATIENCE
        for tries in count():
            extra = {"failovers": failovers} if "key" in fields and failovers else {}
            patience = min(WAIT * 2 ** (tries // len(self.urls)), api.TIMEOUT)
            status, body = ask(self.node, f"/v1/chat/{kind}", fields | extra, patience)
            if status == 200:
                return body
            if status == 403 and "has voided that message" in body:
                raise Void(body)
            if status not in (NO_ANSWER, 401, 503) or time.time() > deadline:
                raise RuntimeError(f"{self.node.api} answered `{kind}` with {status}: {body}")
            if failovers < MAX_FAILOVERS:
                failovers += status != 401 and body != "ConnectionRefusedError"
                self.move()
            time.sleep(0.02)


class Stage:
    def __init__(self, network: Network, receiver: Receiver) -> None:
        self.network, self.receiver = network, receiver
        *self.siblings, self.outside = network.nodes[STORES:]
        self.ids = {node.name: node.id for node in self.siblings}
        self.secret = network.out / "siblings.secret"
        self.clients: list[Client] = []
        self.rooms: list[str] = []
        self.faults: list[str] = []
        self.sent: dict[str, str] = {}
        """The text of each acknowledged message, by its id."""
        self.edited: set[str] = set()
        self.liked: set[str] = set()
        self.purged: set[str] = set()
        """The first texts of the messages for which that was acknowledged."""
        self.slowest: Counter[str] = Counter()
        self.revoked: dict[str, float] = {}
        self.started: dict[str, float] = {}
        self.fault, self.numbers = "none", count()
        self.stop_writing, self.stop_reading = threading.Event(), threading.Event()

    def run(self, node: Node, *words: object) -> str:
        command = [str(self.network.binary), *map(str, words), f"--config={self.network.config(node)}"]
        return subprocess.check_output(command, text=True, cwd=self.network.out)

    def write_secret(self, node: Node) -> None:
        self.secret.unlink(missing_ok=True)
        self.run(node, "sibling", "secret", self.secret, f"--url={node.api}")

    def add(self, node: Node) -> None:
        self.run(node, "sibling", "add", self.secret, f"--url={node.api}")

    def user(self, node: Node, name: str) -> Node:
        return replace(node, token=ask(node, "/v1/users", {"name": name, "rate": RATE}, PATIENCE)[1]["token"])

    def client(self, user: Node) -> Client:
        self.clients.append(Client(user).learn())
        return self.clients[-1]

    def start(self, node: Node) -> None:
        self.started[node.name] = time.time()
        self.network.start([node])

    def timed(self, client: Client, kind: str, **fields: Any) -> Any:
        began, answer = time.time(), client(kind, **fields)
        took = time.time() - began
        self.slowest[self.fault] = max(self.slowest[self.fault], round(took * 1000))
        if took > OUTAGE:
            self.faults.append(f"`{kind}` took {took:.1f} s while a sibling was {self.fault}")
        return answer

    def write(self, client: Client, room: str, draw: random.Random) -> None:
        while not self.stop_writing.wait(draw.uniform(0, 0.3)):
            text = f"m{next(self.numbers)}"
            if draw.random() < 0.05:
                self.timed(client, "rename", name=f"as of {text}")
            message = {"room": room, "text": text, "key": text}
            if draw.random() < 0.1:
                # Another tab sends it too, through any sibling, and never learns how that ends.
                tab = replace(client.node, api=draw.choice(client.urls))
                threading.Thread(target=ask, args=(tab, "/v1/chat/send", message), daemon=True).start()
            id = self.timed(client, "send", **message)["id"]
            self.sent[id] = text
            if draw.random() < 0.2:
                self.timed(client, "edit", room=room, message=id, text=text + EDITED)
                self.edited.add(text)
            if draw.random() < 0.2:
                self.timed(client, "react", room=room, message=id, emoji="👍")
                self.liked.add(text)
            if draw.random() < 0.2:
                self.timed(client, "messages", room=room)

    def spam(self, client: Client, moderator: Person, room: str) -> None:
        """Each message is purged, and then retried through the next sibling, as if its answer had been lost."""
        account = client("me")["account"]
        while not self.stop_writing.wait(SPAM_PAUSE):
            text = f"s{next(self.numbers)}"
            with suppress(Void):
                client("send", room=room, text=text, key=text)
            moderator("purge", room=room, who=account)
            self.purged.add(text)
            client.move()
            with suppress(Void):
                client("send", failovers=1, room=room, text=text, key=text)

    def follow(self, client: Client, shown: dict[str, tuple[str, int]]) -> None:
        """Keeps each message's text and count of reactions, by updates alone."""
        me = client("me")
        cursors, resume = {client.node.api: me["cursor"]}, me["resume"]
        while not self.stop_reading.wait(0.2):
            node = client.node
            start = {"after": cursors[node.api]} if node.api in cursors else {"resume": resume}
            status, news = ask(node, "/v1/chat/updates", start)
            if status != 200 or ask(node, "/v1/siblings")[0] != 200:
                client.move()
                cursors = {}
            if status == 200:
                cursors = {node.api: news["cursor"]} if client.node == node else {}
                resume = news["resume"] or resume
                changed = news["messages"] + [it for it in news["edited"] if it["id"] in shown]
                shown |= {it["id"]: (it["text"], len(it["reactions"])) for it in changed}
                for it in news["reactions"]:
                    if (id := it["message"]["id"]) in shown:
                        shown[id] = (shown[id][0], len(it["reactions"]))
                for it in news["deleted"]:
                    shown.pop(it["id"], None)

    def try_revoked_tokens(self, node: Node) -> None:
        """The first is in every backup. A node that has started since a revocation must know of it at once."""
        while not self.stop_reading.wait(0.1):
            first, *later = list(self.revoked.items())
            for token, at in [first, *later[-2:]]:
                began, started = time.time(), self.started.get(node.name, 0)
                works = ask(replace(node, token=token), "/v1/chat/me", {})[0] == 200
                if works and (began > at + REVOCATION or started > at):
                    self.faults.append(f"{node.name} admits a token {began - at:.0f} s after its revocation")

    def kill(self, node: Node, meanwhile: Callable[[], None]) -> None:
        self.network.kill([node])
        meanwhile()
        self.start(node)

    def pause(self, node: Node, meanwhile: Callable[[], None]) -> None:
        self.network.send([node], signal.SIGSTOP)
        meanwhile()
        self.network.send([node], signal.SIGCONT)

    def cut_off(self, node: Node, meanwhile: Callable[[], None]) -> None:
        self.network.cut([node])
        meanwhile()
        self.network.heal()

    def restore(self, node: Node, meanwhile: Callable[[], None]) -> None:
        home = self.network.config(node).parent
        self.network.kill([node])
        meanwhile()
        home.rename(home.with_suffix(".lost"))
        home.with_suffix(".backup").rename(home)
        self.start(node)

    def wipe(self, node: Node, meanwhile: Callable[[], None]) -> None:
        """Only the invitation and the secret file are left. The settings are as before."""
        config, address = self.network.config(node), node.api.removeprefix("http://")
        settings = config.read_text()
        self.network.kill([node])
        meanwhile()
        config.parent.rename(config.parent.with_suffix(".wiped"))
        said = self.run(node, "join", f"{node.name}.json", f"--address={address}", f"--api={address}")
        config.write_text(settings)
        self.network.clock(node).write_bytes(bytes(8))
        self.start(node)
        self.network.await_health([node])
        self.add(node)
        self.run(node, "sibling", "remove", self.ids[node.name])
        self.write_secret(node)
        [self.ids[node.name]] = re.findall("[0-9a-f]{64}", said)

    def device(self, user: Node, node: Node) -> tuple[str, Callable[[Node], None]]:
        """A token that works on `node`, and the means to revoke it through another."""
        name = f"d{next(self.numbers)}"
        token = Person.at(node, user.token)("add_device", name=name)["token"]

        def revoke(other: Node) -> None:
            Person.at(other, user.token)("revoke_device", name=name)
            self.revoked[token] = time.time()

        return token, revoke

    def fail(self, node: Node, fault: Callable[[Node, Callable[[], None]], None], user: Node, chooser: Chooser) -> None:
        """All clients are on that node as it fails. Meanwhile one of its tokens is revoked, and settings change."""
        _, revoke = self.device(user, node)
        for client in self.clients:
            client.move(node.api)
        self.network.wait(1.5, 2.5)
        chooser.ask_for_more(node)
        self.fault = fault.__name__
        print(node.name, self.fault, flush=True)

        def meanwhile() -> None:
            revoke(other := self.siblings[self.siblings.index(node) - 1])
            with ThreadPoolExecutor() as pool:
                steps = (chooser.ask_for_more, chooser.ask_for_less, chooser.answer_and_read)
                choices = [pool.submit(step, other) for step in steps]
                self.network.wait(FAULT, FAULT)
                for choice in choices:
                    choice.result()

        fault(node, meanwhile)
        self.network.await_health([node])
        Person.at(node, user.token)("messages", room=self.rooms[0])

    def fail_for_long(self, user: Node) -> Iterator[str]:
        """One sibling is paused and one cut off for over a minute, with a stream open on each."""
        survivor, paused, cut = self.siblings
        token, revoke = self.device(user, survivor)
        streams = [api.Connection(replace(node, token=token)) for node in (paused, cut)]
        heard = [it.call(api.topic_path("news", "events"))[1] for it in streams]
        for client in self.clients:
            client.move(survivor.api)
        self.network.wait(1, 1)
        self.fault = "gone for a minute"
        print(paused.name, cut.name, self.fault, flush=True)
        self.network.send([paused], signal.SIGSTOP)
        self.network.cut([cut])
        revoke(survivor)
        for _ in api.events(heard[1]):
            if time.time() > self.revoked[token] + REVOCATION:
                yield "a revoked token's stream stays open on a sibling that is cut off"
                break
        time.sleep(max(0, self.revoked[token] + REVOCATION - time.time()))
        call(self.outside, api.topic_path("news", "messages"), b"too late")
        self.network.send([paused], signal.SIGCONT)
        for node in (paused, cut):
            if ask(replace(node, token=token), "/v1/chat/me", {})[0] == 200:
                yield f"{node.name} admits a token a minute after its revocation"
        self.network.heal()
        for event in api.events(heard[0]):
            if "data" in event or time.time() > self.revoked[token] + REVOCATION + OUTAGE:
                yield "a revoked token's stream goes on when its sibling does"
                break
        self.network.await_health([paused, cut])

    def pages(self, person: Person) -> list[tuple[str, str, int]]:
        """Each message's id, its text and its count of reactions."""
        messages = []
        for room in self.rooms:
            pages = [person("messages", room=room, limit=500)]
            while older := pages[-1]["older"]:
                pages.append(person("messages", room=room, limit=500, before=older))
            messages += [(it["id"], it["text"], len(it["reactions"])) for page in pages for it in page["messages"]]
        return messages

    def check_amendments(self, messages: list[tuple[str, str, int]]) -> Iterator[str]:
        for _, text, reactions in messages:
            first = text.removesuffix(EDITED)
            if first in self.purged:
                yield f"{first} is shown, though it was purged"
            if (text != first, reactions) != (first in self.edited, int(first in self.liked)):
                yield f"{first} is shown as {text!r}, with {reactions} reactions"

    def compare(self, reader: str, shown: Iterable[str]) -> Iterator[str]:
        texts = Counter(text.removesuffix(EDITED) for text in shown)
        if lost := set(self.sent.values()) - set(texts):
            yield f"{reader} lacks {len(lost)} messages, such as {min(lost)}"
        if doubled := [text for text, number in texts.items() if number > 1]:
            yield f"{reader} has {len(doubled)} messages twice, such as {doubled[0]}"

    def notified(self) -> list[tuple[str, str]]:
        """The id and the text of each request to the webhook."""
        requests = [(it, body) for path, it, body in list(self.receiver.requests) if path != PATH]
        return [(it["webhook-id"], json.loads(body)["data"]["text"]) for it, body in requests]


def check(stage: Stage) -> Iterator[str]:
    network, (first, *others) = stage.network, stage.siblings
    stage.write_secret(first)
    for node in others:
        stage.add(node)
    users = [stage.user(node, f"user{number}") for number, node in enumerate(stage.siblings)]
    bob, bot = Person(stage.user(stage.outside, "bob")), Person(stage.user(first, "bot"))
    stage.rooms = [bob("create", name=kind, kind=kind)["room"] for kind in ("private", "public")]
    spammer = stage.user(first, "spammer")
    for room in stage.rooms:
        for user in [*users, spammer]:
            Person(user)("join", link=bob("link", room=room)["link"])
    alerts = bob("create", name="alerts")["room"]
    bot("join", link=bob("link", room=alerts)["link"])
    bot("notify", room=alerts, level="all")
    bot("add_webhook", url=stage.receiver.url)
    pest = Person(stage.user(stage.outside, "pest"))
    chooser = Chooser(stage.user(first, "chooser"), bob, pest, stage.receiver)
    # The backups have this token, and lack its revocation.
    _, revoke = stage.device(users[0], first)
    for node in stage.siblings:
        stage.run(node, "backup", network.config(node).parent.with_suffix(".backup"))
    revoke(first)
    alerted: list[str] = []

    def alert() -> None:
        while not stage.stop_writing.wait(0.5):
            text = f"a{len(alerted)}"
            bob("send", room=alerts, text=text, key=text)
            alerted.append(text)

    followed: list[dict[str, tuple[str, int]]] = [{} for _ in users]
    with ThreadPoolExecutor(20) as pool:
        try:
            readers = [pool.submit(stage.follow, stage.client(it), followed[at]) for at, it in enumerate(users)]
            readers += [pool.submit(stage.try_revoked_tokens, node) for node in stage.siblings]
            network.wait(2, 2)
            writers = [pool.submit(alert)]
            for user in users:
                for room in stage.rooms:
                    draw = random.Random(network.random.random())
                    writers.append(pool.submit(stage.write, stage.client(user), room, draw))
            writers += [pool.submit(stage.spam, stage.client(spammer), bob, room) for room in stage.rooms]
            network.wait(15, 15)
            calm = Counter(stage.notified())
            if not calm or max(calm.values()) > 1:
                yield f"with no fault, {len(calm)} notifications took {calm.total()} requests"
            for node in stage.siblings:
                for fault in (stage.kill, stage.pause, stage.cut_off, stage.restore, stage.wipe):
                    stage.fail(node, fault, users[0], chooser)
            yield from stage.fail_for_long(users[0])
            stage.stop_writing.set()
            for writer in writers:
                writer.result()

            def breaches() -> Iterator[str]:
                truth = stage.pages(bob)
                yield from stage.compare("another node", [text for _, text, _ in truth])
                yield from stage.check_amendments(truth)
                for node in stage.siblings:
                    if sorted(stage.pages(Person.at(node, users[0].token))) != sorted(truth):
                        yield f"{node.name} shows other messages than another node"
                for number, shown in enumerate(followed):
                    held = {(id, *rest) for id, rest in shown.copy().items()}
                    yield from stage.compare(f"the follower {number}", [text for _, text, _ in held])
                    if wrong := held ^ set(truth):
                        yield f"the follower {number} has missed changes, and differs by {sorted(wrong)[:4]}"
                yield from chooser.breaches()
                if silent := set(alerted) - {text for _, text in stage.notified()}:
                    yield f"{len(silent)} messages have not notified, such as {min(silent)}"

            until(PATIENCE, lambda: not any(breaches()))
            yield from breaches()
        finally:
            stage.stop_writing.set()
            stage.stop_reading.set()
        for reader in readers:
            reader.result()

    notified = stage.notified()
    if len(set(notified)) != len(alerted):
        yield "a notification was repeated under another id"
    if len(notified) > len(alerted) + len(alerted) // 10:
        yield f"{len(alerted)} notifications took {len(notified)} requests"
    for token in stage.revoked:
        for node in stage.siblings:
            if (status := Person.at(node, token).attempt("me")[0]) != 401:
                yield f"{node.name} answers a revoked token with {status}"
    Person(users[0])("mark_read", room=stage.rooms[0])

    def unread(node: Node) -> int:
        rooms = Person.at(node, users[0].token)("me")["rooms"]
        return int(next(it["unread"] for it in rooms if it["id"] == stage.rooms[0]))

    if not until(MARKS, lambda: not any(map(unread, stage.siblings))):
        yield "a read mark has not followed"

    def differences() -> Iterator[str]:
        for token in (chooser.token, *(it.token for it in users)):
            views = {node.name: chosen(Person.at(node, token)) for node in stage.siblings}
            for name, view in views.items():
                yield from changes(view, views[first.name], f"from {first.name} to {name}, {view['name']}")

    until(MARKS, lambda: not any(differences()))
    yield from differences()
    yield from chooser.breaches()
    if spent := chosen(Person.at(first, chooser.token))["invitations"]:
        yield f"{len(spent)} invitations are open that were answered"
    moved = len(set(stage.sent) - {it[0] for it in stage.pages(bob)})
    print(f"{len(stage.sent)} acknowledged messages, of which {moved} now have another id")
    print(f"{len(stage.edited)} edits, {len(stage.liked)} reactions, {len(stage.purged)} retries after a purge")
    print(f"{len(alerted)} notifications in {len(notified)} requests; {len(stage.revoked)} revoked tokens")
    print(f"{len(chooser.due)} notifications were due after a choice")
    print(f"the slowest call, in ms: {dict(stage.slowest)}")
    yield from dict.fromkeys(stage.faults)


def check_starts(stage: Stage, users: int) -> Iterator[str]:
    network, (first, second, _) = stage.network, stage.siblings

    def create(numbers: range) -> str:
        connection, token = api.Connection(first), ""
        for number in numbers:
            token = connection.call("/v1/users", json.dumps({"name": f"u{number}"}).encode())[1]["token"]
        return token

    with ThreadPoolExecutor(4) as pool:
        token = list(pool.map(create, [range(part, users, 4) for part in range(4)]))[-1]
    stage.write_secret(first)

    def timed(what: str, node: Node, begin: Callable[[], None]) -> Iterator[str]:
        began = time.time()
        begin()
        until(PATIENCE, lambda: ask(replace(node, token=token), "/v1/chat/me", {})[0] == 200)
        print(f"with {users} users, {what} took {(took := time.time() - began):.1f} s", flush=True)
        if took > START:
            yield f"{what} took {took:.0f} s"

    yield from timed("adding a sibling", second, lambda: stage.add(second))
    network.kill([first, second])
    yield from timed("a start", first, lambda: stage.start(first))
    network.config(second).with_name("users.db").unlink()
    yield from timed("a start without users.db", second, lambda: stage.start(second))


def main(binary: str, seed: str = "1", users: str = "") -> int:
    out = Path(tempfile.mkdtemp(prefix="siblings-"))
    roles = ["store"] * STORES + ["relay"] * 4
    network = Network(Path(binary).resolve(), out / "net", 1 if users else int(seed), roles, None)
    with Receiver("127.0.0.1") as receiver:
        stage = Stage(network, receiver)
        network.configure(stage.siblings, "api.notifications", 'allowed_networks = ["127.0.0.1/32"]')
        try:
            network.start(network.nodes)
            network.await_health(network.nodes)
            faults = list(check_starts(stage, int(users)) if users else check(stage))
        finally:
            network.stop()
    return conclude(faults, out)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
