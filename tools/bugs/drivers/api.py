"""A node's HTTP API, as the holder of one token sees it."""

import http.client
import json
import socket
from collections.abc import Mapping
from contextlib import closing, suppress
from typing import Any
from urllib.parse import quote, urlencode, urlsplit

from .steps import background

Json = dict[str, Any]
Answer = tuple[int, Json]
"""A status and a body. Status 0 is no answer."""
BROKEN = (OSError, http.client.HTTPException)


def dial(address: str, window: int | None = None, timeout: float | None = 15) -> socket.socket:
    host, port = address.rsplit(":", 1)
    link = socket.socket()
    if window:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.settimeout(timeout)
    link.connect((host, int(port)))
    return link


def topic_path(topic: str, end: str) -> str:
    return f"/v1/topics/{quote(topic, safe='')}/{end}"


class Api:
    def __init__(self, api: str, token: str, irc: str = "") -> None:
        self.api, self.token, self.irc = api, token, irc

    def bearer(self) -> str:
        return self.token

    def open(
        self,
        method: str,
        path: str,
        body: str | bytes | None = None,
        headers: Mapping[str, str] | None = None,
        timeout: float = 12,
        token: str | None = None,
    ) -> http.client.HTTPResponse:
        link = http.client.HTTPConnection(urlsplit(self.api).netloc, timeout=timeout)
        link.request(method, path, body, {"Authorization": f"Bearer {token or self.bearer()}", **(headers or {})})
        return link.getresponse()

    def call(
        self,
        method: str,
        path: str,
        body: str | bytes | None = None,
        headers: Mapping[str, str] | None = None,
        timeout: float = 12,
        token: str | None = None,
    ) -> Answer:
        try:
            with closing(self.open(method, path, body, headers, timeout, token)) as reply:
                status, text = reply.status, reply.read()
        except BROKEN:
            return 0, {}
        with suppress(ValueError):
            return status, json.loads(text)
        return status, {}

    def publish(self, topic: str, text: str, key: str | None = None, token: str | None = None) -> Answer:
        headers = {} if key is None else {"Idempotency-Key": key}
        return self.call("POST", topic_path(topic, "messages"), text.encode(), headers, token=token)

    def page(self, topic: str, token: str | None = None, **query: object) -> Answer:
        return self.call("GET", topic_path(topic, f"messages?{urlencode(query)}"), token=token)

    def listen(self, topic: str) -> list[Json]:
        """A list that fills with the topic's live messages."""
        return self.try_to_listen(topic)[1]

    def try_to_listen(self, topic: str) -> tuple[int, list[Json]]:
        """The same, with the status."""
        stream = self.open("GET", topic_path(topic, "events"), timeout=120)
        heard: list[Json] = []

        def read() -> None:
            with suppress(*BROKEN):
                for line in stream:
                    if line.startswith(b"data:") and line[5:].strip():
                        heard.append(json.loads(line[5:]))

        background(read)
        return stream.status, heard

    def peers(self) -> dict[str, Json]:
        return {peer["id"]: peer for peer in self.call("GET", "/v1/peers")[1].get("peers", [])}

    def status(self) -> Json:
        return self.call("GET", "/v1/status")[1]

    def health(self) -> Answer:
        return self.call("GET", "/v1/health", timeout=2)

    def ready(self) -> bool:
        return self.health()[0] == 200

    def metric(self, name: str) -> int:
        with self.open("GET", "/metrics") as reply:
            lines = reply.read().decode().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(f"ledgerpost_{name} "))
