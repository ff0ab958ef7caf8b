"""A client of the HTTP API that never retries by itself, so that every attempt is recorded."""

import base64
import hashlib
import json
import select
import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import Any
from urllib.parse import quote, urlsplit

from .record import NO_ANSWER, Call, Message, Node, Page, Publish

# Longer than both the 10 s for an answer and the 15 s between a stream's comments or greetings.
TIMEOUT = 17.0
BROKEN = (OSError, HTTPException)
SENDER = "admin"


def fingerprint(topic: str, origin: str, payload: bytes, sender: str = SENDER) -> str:
    return hashlib.sha256(json.dumps([topic, origin, sender]).encode() + payload).hexdigest()[:16]


def microseconds(stamp: str) -> int:
    return (datetime.fromisoformat(stamp) - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)


def message(topic: str, body: dict[str, Any]) -> Message:
    """Reads a message that was served for `topic`. One that names another topic matches no publish."""
    payload = body["text"].encode() if "text" in body else base64.b64decode(body["base64"])
    mark = fingerprint(topic, body["origin"], payload, body["sender"]) if body["topic"] == topic else "another topic"
    return Message(microseconds(body["sent_at"]), body["id"], mark)


def acknowledge(publish: Publish, body: dict[str, Any]) -> None:
    publish.message = Message(microseconds(body["sent_at"]), body["id"], publish.fingerprint)
    publish.copies = body["copies"]


def fill(page: Page, body: dict[str, Any]) -> None:
    page.messages = [message(page.topic, each) for each in body["messages"]]
    page.complete, page.expired = body["complete"], body.get("expired", False)
    page.unverified = sum(not each.get("verified") for each in body["messages"])
    page.last = not body["more"] if page.forwards else body["older"] is None


def topic_path(topic: str, rest: str) -> str:
    return f"/v1/topics/{quote(topic, safe='')}/{rest}"


class Connection:
    """One thread's connection to one node. It is opened again after it breaks."""

    def __init__(self, node: Node) -> None:
        self.node = node
        url = urlsplit(node.api)
        self.http = (HTTPSConnection if url.scheme == "https" else HTTPConnection)(url.netloc, timeout=TIMEOUT)

    def call(self, path: str, body: bytes | None = None, headers: dict[str, str] | None = None) -> tuple[Call, Any]:
        """Gives the JSON of a success, or the response itself if that is an event stream."""
        call = Call(self.node.name, time.time(), 0.0, NO_ANSWER)
        answer: Any = None
        try:
            # The node has closed it while it was idle.
            if self.http.sock and select.select([self.http.sock], [], [], 0)[0]:
                self.http.close()
            headers = {"Authorization": f"Bearer {self.node.token}", **(headers or {})}
            self.http.request("GET" if body is None else "POST", path, body, headers)
            response = self.http.getresponse()
            streams = response.getheader("Content-Type", "").startswith("text/event-stream")
            answer = response if streams else json.loads(response.read())
            call.status, call.retry_after = response.status, response.getheader("Retry-After") is not None
            if call.status >= 300:
                call.error, call.reason, answer = answer.get("error", ""), answer.get("message", ""), None
        except BROKEN as error:
            call.reason = type(error).__name__
            self.http.close()
        call.end = time.time()
        return call, answer


def events(response: HTTPResponse) -> Iterator[dict[str, str]]:
    """The fields of each whole server-sent event, until the stream ends or breaks. A comment's name is empty."""
    fields: dict[str, str] = {}
    try:
        for line in response:
            if line == b"\n":
                yield fields
                fields = {}
            elif line.endswith(b"\n"):
                name, _, value = line[:-1].decode().partition(":")
                fields[name] = value.removeprefix(" ")
    except BROKEN:
        return
