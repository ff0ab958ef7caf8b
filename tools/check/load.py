"""The clients: writers, readers in both directions, subscribers and a watcher of each ledger."""

import itertools
import json
import random
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.parse import urlencode

from . import api
from .record import Delivery, Journal, Message, Node, Page, Peers, Publish, Subscribe

TOPICS = 48
WRITERS_A_NODE = 4
FOLLOWERS = 16
BROWSERS = 4
PAUSE = 0.25
POLL = 0.5
# For late deliveries and last checkpoints, once the load has stopped.
SETTLE = 15.0
# Well within the 10 minutes for which a key is remembered.
RETRY_FOR = 120.0
FINAL_READ_FOR = 60.0


class Load:
    def __init__(self, nodes: list[Node], journal: Journal, rate: float, seed: int) -> None:
        self.nodes, self.journal = nodes, journal
        self.honest = [node for node in nodes if node.honest]
        self.gap = len(self.honest) * WRITERS_A_NODE / rate
        self.random = random.Random(seed)
        # Fresh names, so that a network can be checked again.
        run = secrets.token_hex(4)
        self.topics = [f"check/{run} é{number}" for number in range(TOPICS)]
        self.weights = [1 / rank for rank in range(1, TOPICS + 1)]
        self.numbers = itertools.count()
        self.stop_writing, self.stop_reading, self.stop_polling = (threading.Event() for _ in range(3))
        self.local = threading.local()

    def run(self, seconds: float) -> None:
        """Loads the network for `seconds` or until `stop_writing` is set, lets it settle, and reads everything."""
        writers = [partial(self.write, node) for node in self.nodes for _ in range(WRITERS_A_NODE)]
        readers: list[Callable[[], None]] = [self.browse] * BROWSERS
        readers += [partial(self.subscribe, topic) for topic in self.topics]
        readers += [partial(self.follow, topic) for topic in self.topics[:FOLLOWERS]]
        readers += [partial(self.watch, node) for node in self.nodes]
        with ThreadPoolExecutor(len(writers) + len(readers) + BROWSERS) as pool:
            try:
                reading = [pool.submit(reader) for reader in readers]
                writing = [pool.submit(writer) for writer in writers]
                self.stop_writing.wait(seconds)
                self.stop_writing.set()
                for writer in writing:
                    writer.result()
                time.sleep(SETTLE)
                list(pool.map(self.read_all, self.topics))
                self.stop_reading.set()
                time.sleep(SETTLE)
            finally:
                for stop in (self.stop_writing, self.stop_reading, self.stop_polling):
                    stop.set()
            for reader in reading:
                reader.result()

    def connection(self, node: Node) -> api.Connection:
        connections: dict[str, api.Connection] = vars(self.local)
        return connections.setdefault(node.name, api.Connection(node))

    def write(self, node: Node) -> None:
        writer = next(self.numbers)
        while not self.stop_writing.wait(self.random.expovariate(1 / self.gap)):
            [topic] = self.random.choices(self.topics, self.weights)
            key = str(next(self.numbers))
            size = min(int(self.random.lognormvariate(5.0, 1.4)), 32_000)
            filler = self.random.randbytes(size)
            payload = f"{key}\n".encode() + (filler if size % 4 == 0 else filler.hex().encode())
            # Some writers give up at once, and some repeat a publish that succeeded.
            deadline = time.time() + (RETRY_FOR if node.honest and self.random.random() < 0.9 else 0)
            while not self.publish(node, writer, topic, key, payload) or self.random.random() < 0.03:
                if time.time() > deadline or self.stop_writing.wait(PAUSE):
                    break

    def publish(self, node: Node, writer: int, topic: str, key: str, payload: bytes) -> bool:
        call, body = self.connection(node).call(api.topic_path(topic, "messages"), payload, {"Idempotency-Key": key})
        mark = api.fingerprint(topic, node.id, payload)
        event = Publish(**vars(call), topic=topic, writer=writer, fingerprint=mark)
        if body:
            event.message, event.copies = Message(api.microseconds(body["sent_at"]), body["id"], mark), body["copies"]
        self.journal.add(event)
        return bool(body)

    def pages(self, topic: str, forwards: bool, limits: list[int]) -> Iterator[Page]:
        """Follows cursors from the latest page, each step through any node. A failed step is tried again."""
        reader = next(self.numbers)
        cursor: dict[str, str] = {}
        while True:
            limit = self.random.choice(limits)
            path = api.topic_path(topic, "messages?" + urlencode({"limit": limit, **cursor}))
            call, body = self.connection(self.random.choice(self.honest)).call(path)
            page = Page(**vars(call), topic=topic, reader=reader, forwards=forwards, limit=limit)
            if body:
                page.messages = [api.message(topic, message) for message in body["messages"]]
                page.complete = body["complete"]
                page.last = not (cursor and body["more"]) if forwards else body["older"] is None
                cursor = {"after": body["newer"]} if forwards else {"before": body["older"]}
            self.journal.add(page)
            yield page
            if not body:
                time.sleep(PAUSE)

    def follow(self, topic: str) -> None:
        for page in self.pages(topic, True, [3, 50, 500]):
            if self.stop_reading.wait(self.random.expovariate(1 / PAUSE) if page.last else 0):
                return

    def browse(self) -> None:
        while not self.stop_writing.is_set():
            for page in itertools.islice(self.pages(self.random.choice(self.topics), False, [1, 20, 50]), 3):
                if page.last or self.stop_writing.wait(0.05):
                    break

    def read_all(self, topic: str) -> None:
        deadline = time.time() + FINAL_READ_FOR
        for page in self.pages(topic, False, [500]):
            if page.last or time.time() > deadline:
                return

    def subscribe(self, topic: str) -> None:
        """Resumes through any node when the stream breaks, and now and then for no reason."""
        reader = next(self.numbers)
        resume: dict[str, str] = {}
        while not self.stop_reading.wait(PAUSE):
            connection = api.Connection(self.random.choice(self.honest))
            call, response = connection.call(api.topic_path(topic, "events"), headers=resume)
            self.journal.add(Subscribe(**vars(call), topic=topic, reader=reader))
            leave_at = time.time() + self.random.expovariate(1 / 60)
            for event in api.events(response) if response else ():
                if "data" in event:
                    self.journal.add(Delivery(reader, time.time(), api.message(topic, json.loads(event["data"]))))
                if "id" in event:
                    resume = {"Last-Event-ID": event["id"]}
                if self.stop_reading.is_set() or time.time() > leave_at:
                    break
            connection.http.close()

    def watch(self, node: Node) -> None:
        while not self.stop_polling.wait(POLL):
            call, body = self.connection(node).call("/v1/peers")
            self.journal.add(Peers(**vars(call), peers=body["peers"] if body else []))
