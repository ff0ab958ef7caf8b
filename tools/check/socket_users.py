"""The clients of the WebSocket. They wait for no answer, so the load goes on while machines fail."""

import base64
import math
import time
from collections import deque
from contextlib import closing, suppress
from dataclasses import replace
from typing import Any

from . import api
from .crowd import PAUSE, Crowd, largest
from .record import NO_ANSWER, STATUS, Call, Delivery, Node, Notice, Page, Publish, Subscribe
from .websocket import WebSocket

SYBIL_LIFE = 3.0
RETRY_AFTER = 1.0
# How far back a few stamps are dated, as by a slow clock. The node allows 10 minutes.
BACKDATED = 120.0

Json = dict[str, Any]


class Session:
    """One connection, text or binary, and its unanswered calls. Each call is recorded once, however it ends."""

    def __init__(self, crowd: Crowd, node: Node) -> None:
        self.crowd, self.node, self.socket = crowd, node, WebSocket(node, binary=crowd.random.random() < 0.5)
        self.waiting: dict[int, Publish | Page | Subscribe] = {}
        self.origin, self.offset = "", 0
        while not self.origin:
            self.receive(PAUSE)

    def clock(self) -> int:
        """The node's, or a little behind it."""
        return int(time.time() * 1e6) + self.offset

    def call(self) -> dict[str, Any]:
        return vars(Call(self.node.name, time.time(), 0.0, NO_ANSWER, via="websocket"))

    def send(self, call: Publish | Page | Subscribe, request: Json) -> int:
        tag = next(self.crowd.numbers)
        self.waiting[tag] = call
        self.socket.queue({**request, "tag": tag, "topic": call.topic})
        return tag

    def receive(self, wait: float) -> list[tuple[Call | None, Json]]:
        """Each answer, with the call that it ends."""
        answers: list[tuple[Call | None, Json]] = []
        for answer in self.socket.receive(wait):
            if answer["type"] == "hello":
                self.origin, self.offset = answer["node"], answer["now"] - int(time.time() * 1e6)
            if call := None if answer["type"] == "notice" else self.waiting.pop(answer["tag"], None):
                self.finish(call, answer)
            answers.append((call, answer))
        if self.waiting and time.time() - next(iter(self.waiting.values())).start > api.TIMEOUT:
            raise TimeoutError
        return answers

    def finish(self, call: Publish | Page | Subscribe, answer: Json) -> None:
        call.end = self.socket.heard
        match call, answer["type"]:
            case Publish() as publish, "published":
                call.status = 201
                api.acknowledge(publish, answer)
            case Page() as page, "page":
                call.status = 200
                api.fill(page, answer)
            case Subscribe(), "subscribed":
                call.status = 200
            case _:
                call.error, call.reason = str(answer.get("error", answer["type"])), str(answer.get("message", ""))
                call.status = STATUS.get(call.error, 500)
        self.crowd.journal.add(call)

    def close(self) -> None:
        self.socket.socket.close()
        for call in self.waiting.values():
            self.crowd.journal.add(replace(call, end=time.time()))


def connect(crowd: Crowd, node: Node) -> Session | None:
    try:
        return Session(crowd, node)
    except api.BROKEN:
        return None


class Pipeline:
    """Publishes under stamps, and asks for latest pages, at a steady rate through one node."""

    def __init__(self, crowd: Crowd, node: Node, publishes: float, pages: float, catch_up: float = 1.0) -> None:
        self.catch_up = catch_up
        """After a pause of this process, so many seconds of requests are sent at once."""
        self.crowd, self.node, self.rate, self.page_share = crowd, node, publishes + pages, pages / (publishes + pages)
        self.requests: dict[str, Json] = {}
        """Of the publishes that may be sent again, by fingerprint."""
        self.retries: deque[tuple[float, Publish]] = deque()

    def run(self) -> None:
        while not self.crowd.stop_writing.wait(PAUSE):
            if session := connect(self.crowd, self.node):
                try:
                    self.drive(session)
                except api.BROKEN:
                    for call in session.waiting.values():
                        self.consider(call)
                finally:
                    session.close()

    def drive(self, session: Session) -> None:
        """A sybil's node is another identity on each connection."""
        due = time.time()
        until = due + SYBIL_LIFE if self.node.adversary == "sybil" else math.inf
        while (sending := due < until and not self.crowd.stop_writing.is_set()) or session.waiting:
            while sending and due < (now := time.time()):
                due = max(due + self.crowd.random.expovariate(self.rate), now - self.catch_up)
                (self.read if self.crowd.random.random() < self.page_share else self.publish)(session)
            while sending and self.retries and self.retries[0][0] < time.time():
                self.retry(session, self.retries.popleft()[1])
            for call, _ in session.receive(due - time.time() if sending else PAUSE):
                self.consider(call)

    def read(self, session: Session) -> None:
        crowd = self.crowd
        limit, partial = crowd.random.choice([1, 5, 20]), crowd.random.random() < 0.2
        page = Page(**session.call(), topic=crowd.topic(), reader=next(crowd.numbers), forwards=False, limit=limit)
        session.send(replace(page, partial=partial), {"type": "history", "limit": limit, "partial": partial})

    def publish(self, session: Session) -> None:
        crowd = self.crowd
        number = next(crowd.numbers)
        takes = self.node.adversary == "taker"
        topic = crowd.random.choice(crowd.hoard) if takes else crowd.topic()
        payload = largest(number) if takes else crowd.payload(number)
        stamp = session.clock() - int(1e6 * crowd.random.uniform(0, BACKDATED) if crowd.random.random() < 0.01 else 0)
        mark = api.fingerprint(topic, session.origin, payload)
        body = base64.b64encode(payload).decode()
        self.requests[mark] = {"type": "publish", "base64": body, "stamp": {"sent_at": stamp, "salt": number % 2**32}}
        call = Publish(**session.call(), topic=topic, writer=number, fingerprint=mark, stamp=stamp, size=len(payload))
        session.send(call, self.requests[mark])

    def consider(self, call: Call | None) -> None:
        """Honest users try half of their failures again, and a few of their successes."""
        if not isinstance(call, Publish):
            return
        if self.node.honest and self.crowd.random.random() < (0.02 if call.message else 0.5):
            self.retries.append((time.time() + RETRY_AFTER, call))
        else:
            del self.requests[call.fingerprint]

    def retry(self, session: Session, last: Publish) -> None:
        if last.stamp and 0 <= session.clock() - last.stamp < 2e6 * BACKDATED:
            session.send(replace(last, **session.call(), message=None, copies=[]), self.requests[last.fingerprint])
        else:
            del self.requests[last.fingerprint]


class Subscriber:
    """Follows many topics on one connection, and moves them all to another node when it breaks, or for no reason."""

    def __init__(self, crowd: Crowd, topics: list[str]) -> None:
        self.crowd = crowd
        self.readers = {topic: next(crowd.numbers) for topic in topics}
        self.cursors: dict[str, str] = {}

    def run(self) -> None:
        for node in self.crowd.tour():
            if self.crowd.stop_reading.wait(PAUSE):
                return
            if session := connect(self.crowd, node):
                with closing(session), suppress(*api.BROKEN):
                    self.listen(session, time.time() + self.crowd.stay())
                for reader in self.readers.values():
                    self.crowd.journal.add(Notice(reader, time.time(), "ended"))

    def listen(self, session: Session, until: float) -> None:
        due = deque((0.0, topic) for topic in self.readers)
        topics: dict[int, str] = {}
        while time.time() < until and not self.crowd.stop_reading.is_set():
            while due and due[0][0] < time.time():
                topic = due.popleft()[1]
                call = Subscribe(**session.call(), topic=topic, reader=self.readers[topic])
                topics[session.send(call, {"type": "subscribe", "after": self.cursors.get(topic)})] = topic
            for _, answer in session.receive(PAUSE):
                if not answer["tag"]:
                    continue
                topic = topics[answer["tag"]]
                if answer["type"] == "error":
                    due.append((time.time() + PAUSE, topic))
                if answer["type"] in ("error", "notice"):
                    said = answer.get("notice", "ended"), answer.get("error", "")
                    self.crowd.journal.add(Notice(self.readers[topic], time.time(), *said))
                    continue
                self.cursors[topic] = answer["cursor"]
                if answer["type"] == "event":
                    message = api.message(topic, answer["message"])
                    self.crowd.journal.add(Delivery(self.readers[topic], time.time(), message))
