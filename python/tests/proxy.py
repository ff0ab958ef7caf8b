"""An HTTP server that a test scripts, in front of a node or in its place."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import urllib3

from .cluster import Node

PREFIX = "/some/path"

#: A status and a body, or `None` to break the connection.
Answer = tuple[int, bytes] | None


@dataclass
class Request:
    method: str
    path: str
    headers: Mapping[str, str]
    body: bytes

    def forward(self, node: Node) -> Answer:
        assert self.path.startswith(PREFIX)
        url = node.api + self.path.removeprefix(PREFIX)
        response = urllib3.request(self.method, url, body=self.body, headers=self.headers, retries=False, timeout=20)
        return response.status, response.data


@contextmanager
def serve(answer: Callable[[Request], Answer]) -> Iterator[str]:
    """Gives the server's address, which has a path."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if result := answer(Request(self.command, self.path, dict(self.headers), body)):
                self.send_response_only(result[0])
                self.end_headers()
                self.wfile.write(result[1])

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}{PREFIX}"
        finally:
            server.shutdown()


class LosesFirstSuccess:
    """Passes requests on to a node. It drops the first success, and runs `then`."""

    def __init__(self, node: Node, then: Callable[[], object] = lambda: None) -> None:
        self.node, self.then = node, then
        self.successes = 0

    def __call__(self, request: Request) -> Answer:
        answer = request.forward(self.node)
        if answer and answer[0] < 300:
            self.successes += 1
            if self.successes == 1:
                self.then()
                return None
        return answer
