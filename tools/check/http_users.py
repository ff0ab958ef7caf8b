"""The clients that wait for each answer: writers, readers in both directions, subscribers and ledgers' watchers."""

import itertools
import json
import threading
import time
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlencode

from . import api
from .crowd import LARGEST, PAUSE, Crowd
from .record import STATUS, Delivery, Health, Mistake, Node, Notice, Page, Peers, Publish, Subscribe

POLL = 0.5
# Well within the 10 minutes for which a key is remembered.
RETRY_FOR = 120.0
# How long the last read of a topic may go without getting further.
FINAL_READ_FOR = 60.0
# Left out of each account, to keep the record small.
UNCHECKED = ("remedy", "live")

local = threading.local()


def connection(node: Node) -> api.Connection:
    connections: dict[str, api.Connection] = vars(local)
    return connections.get(node.name) or connections.setdefault(node.name, api.Connection(node))


def write(crowd: Crowd, node: Node, rate: float) -> None:
    writer = next(crowd.numbers)
    while not crowd.stop_writing.wait(crowd.random.expovariate(rate)):
        topic, key = crowd.topic(), next(crowd.numbers)
        payload = crowd.payload(key)
        mark = api.fingerprint(topic, node.id, payload)
        # Some writers give up at once, and some repeat a publish that succeeded.
        deadline = time.time() + (RETRY_FOR if crowd.random.random() < 0.9 else 0)
        while True:
            call, body = connection(node).call(
                api.topic_path(topic, "messages"), payload, {"Idempotency-Key": str(key)}
            )
            publish = Publish(**vars(call), topic=topic, writer=writer, fingerprint=mark)
            if body:
                api.acknowledge(publish, body)
            crowd.journal.add(publish)
            done = (body and crowd.random.random() > 0.03) or call.error == "invalid"
            if done or time.time() > deadline or crowd.stop_writing.wait(PAUSE):
                break


def pages(crowd: Crowd, topic: str, forwards: bool, limits: list[int]) -> Iterator[Page]:
    """Follows cursors from the latest page, each step through any node. A failed step is tried again."""
    reader = next(crowd.numbers)
    cursor: dict[str, str] = {}
    for node in crowd.tour():
        limit = crowd.random.choice(limits)
        path = api.topic_path(topic, "messages?" + urlencode({"limit": limit, **cursor}))
        call, body = connection(node).call(path)
        page = Page(**vars(call), topic=topic, reader=reader, forwards=forwards, limit=limit)
        if body:
            api.fill(page, body)
            page.last |= forwards and not cursor
            cursor = {"after": body["newer"]} if forwards else {"before": body["older"]}
        crowd.journal.add(page)
        yield page
        if not body:
            time.sleep(PAUSE)


def follow(crowd: Crowd, topic: str) -> None:
    for page in pages(crowd, topic, True, [3, 50, 500]):
        if crowd.stop_reading.wait(crowd.random.expovariate(1 / PAUSE) if page.last else 0):
            return


def follow_many(crowd: Crowd, topics: list[str]) -> None:
    """Reads what is new in all of them with one call."""
    readers, limit = {topic: next(crowd.numbers) for topic in topics}, 200
    cursors: dict[str, dict[str, str]] = {topic: {} for topic in topics}
    for node in crowd.tour():
        asked = {"limit": limit, "topics": [{"topic": topic, **cursor} for topic, cursor in cursors.items()]}
        call, body = connection(node).call("/v1/updates", json.dumps(asked).encode())
        for index, topic in enumerate(topics):
            page = Page(**vars(call), topic=topic, reader=readers[topic], forwards=True, limit=limit)
            if body and "error" in (entry := body["topics"][index]):
                page.error, page.reason, page.retry_after = entry["error"], entry["message"], True
                page.status = STATUS.get(page.error, 500)
            elif body:
                api.fill(page, entry)
                page.last |= not cursors[topic]
                cursors[topic] = {"after": entry["newer"]}
            crowd.journal.add(page)
        if crowd.stop_reading.wait(1):
            return


def browse(crowd: Crowd) -> None:
    while not crowd.stop_writing.is_set():
        for page in itertools.islice(pages(crowd, crowd.random.choice(crowd.topics), False, [1, 20, 50]), 3):
            if page.last or crowd.stop_writing.wait(0.05):
                break


def read_all(crowd: Crowd, topic: str) -> None:
    deadline = time.time() + FINAL_READ_FOR
    for page in pages(crowd, topic, False, [500]):
        if page.messages:
            deadline = time.time() + FINAL_READ_FOR
        if page.last or time.time() > deadline:
            return


def subscribe(crowd: Crowd, topic: str, nodes: list[Node]) -> None:
    """Resumes through any of `nodes` when the stream breaks, and now and then for no reason."""
    reader = next(crowd.numbers)
    resume: dict[str, str] = {}
    tour = crowd.tour(nodes)
    if crowd.random.random() < 0.5:
        # A page's cursor starts a stream too, so the page is recorded as this reader's first stream.
        call, body = connection(next(tour)).call(api.topic_path(topic, "messages?limit=1"))
        crowd.journal.add(Subscribe(**vars(call), topic=topic, reader=reader))
        crowd.journal.add(Notice(reader, call.end, "ended"))
        resume = {"Last-Event-ID": body["newer"]} if body else {}
    while not crowd.stop_reading.wait(PAUSE):
        stream = api.Connection(next(tour))
        call, response = stream.call(api.topic_path(topic, "events"), headers=resume)
        crowd.journal.add(Subscribe(**vars(call), topic=topic, reader=reader))
        leave_at = time.time() + crowd.stay()
        for event in api.events(response) if response else ():
            if "data" in event:
                crowd.journal.add(Delivery(reader, time.time(), api.message(topic, json.loads(event["data"]))))
            if event.get("", "").startswith("{"):
                said = json.loads(event[""])
                crowd.journal.add(Notice(reader, time.time(), said.get("notice", "ended"), said.get("error", "")))
            if "id" in event:
                resume = {"Last-Event-ID": event["id"]}
            if crowd.stop_reading.is_set() or time.time() > leave_at:
                break
        stream.http.close()
        crowd.journal.add(Notice(reader, time.time(), "ended"))


def blunder(crowd: Crowd) -> None:
    """Makes the mistakes that the API has an answer for."""
    one, other = (api.topic_path(topic, "messages") for topic in crowd.topics[:2])
    while not crowd.stop_writing.wait(1):
        http = connection(crowd.random.choice(crowd.honest))
        mistakes: list[tuple[str, int, str, bytes | None, dict[str, str]]] = [
            ("a wrong token", 401, one, b"", {"Authorization": "Bearer wrong"}),
            ("too large a payload", 413, one, bytes(LARGEST + 1), {}),
            ("too high a limit", 400, f"{one}?limit=501", None, {}),
        ]
        if page := http.call(f"{one}?limit=1")[1]:
            newer = page["newer"]
            mistakes.append(("another topic's cursor", 400, f"{other}?after={newer}", None, {}))
            mistakes.append(("half a cursor", 400, f"{one}?after={newer[: len(newer) // 2]}", None, {}))
        unread, key = api.topic_path(f"{crowd.topics[0]} unread", "messages"), {"Idempotency-Key": str(time.time())}
        if http.call(unread, b"one", key)[1]:
            mistakes.append(("a key with another payload", 400, unread, b"two", key))
        what, expected, path, body, headers = crowd.random.choice(mistakes)
        crowd.journal.add(Mistake(**vars(http.call(path, body, headers)[0]), what=what, expected=expected))


def watch(crowd: Crowd, node: Node) -> None:
    known: dict[str, dict[str, Any]] = {}
    while not crowd.stop_polling.wait(POLL):
        call, body = connection(node).call("/v1/peers")
        poll = Peers(**vars(call))
        if body and node.honest:
            shown = {it["id"]: {key: it[key] for key in it if key not in UNCHECKED} for it in body["peers"]}
            poll.peers = [account for peer, account in shown.items() if account != known.get(peer)]
            poll.forgotten, known = [peer for peer in known if peer not in shown], shown
        crowd.journal.add(poll)
        if body and node.honest:
            crowd.journal.add(Health(**vars(connection(node).call("/v1/health")[0])))
