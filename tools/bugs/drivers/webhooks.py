"""Receivers of webhooks on loopback."""

import json
import time
from collections.abc import Callable, Mapping
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer

from .api import Json
from .steps import background

Reply = tuple[int, Mapping[str, str]]
"""A status and headers."""


def allow_webhooks(config: str) -> str:
    return config.replace("\n[api]\n", '\n[api]\nnotifications = { allowed_networks = ["127.0.0.0/8"] }\n')


def receive_webhooks(answer: Callable[[str, Json], Reply], server: type[HTTPServer] = ThreadingHTTPServer) -> str:
    """The URL of a server that gives `answer` the path and the body of each whole request."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(size := int(self.headers["Content-Length"]))
            status, headers = answer(self.path, json.loads(body)) if len(body) == size else (400, {})
            self.send_response_only(status)
            for header in headers.items():
                self.send_header(*header)
            self.end_headers()

    serving = server(("127.0.0.1", 0), Handler)
    background(serving.serve_forever)
    return f"http://127.0.0.1:{serving.server_port}"


class QuietServer(ThreadingHTTPServer):
    def handle_error(self, *_: object) -> None:
        """A node may be killed while it calls."""


class Receiver:
    """`got` fills with the path and the data of each webhook."""

    def __init__(self) -> None:
        self.got: list[tuple[str, Json]] = []
        self.url = receive_webhooks(self.answer, QuietServer)

    def answer(self, path: str, hook: Json) -> Reply:
        self.got.append((path, hook["data"]))
        return 200, {"Content-Length": "0"}

    def texts(self, path: str | None = None) -> list[str | None]:
        return [data.get("text") for at, data in self.got if path in (None, at)]


def collect_texts() -> tuple[str, list[str]]:
    """A webhook's URL, and a list that fills with the texts that it is told of."""
    texts: list[str] = []

    def answer(_: str, hook: Json) -> Reply:
        texts.append(hook["data"].get("text"))
        return 204, {}

    return receive_webhooks(answer, HTTPServer), texts


def collect_tries(reply: Callable[[], Reply]) -> tuple[str, list[tuple[float, int, str]]]:
    """The URL of a webhook that gives `reply()`, and a list that fills with each try's time, status and text."""
    tries: list[tuple[float, int, str]] = []

    def answer(_: str, hook: Json) -> Reply:
        status, headers = reply()
        tries.append((time.monotonic(), status, hook["data"]["text"]))
        return status, {"Content-Length": "0", **headers}

    return f"{receive_webhooks(answer, HTTPServer)}/", tries
