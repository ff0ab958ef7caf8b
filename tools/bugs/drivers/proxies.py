"""Proxies on loopback: a slow line that can stall, and a web server in front of a node."""

import select
import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from .api import dial
from .steps import background


class Proxy:
    """TCP on loopback. While `up` or `down` is clear, the bytes of that direction wait.

    With a `rate`, in bytes a second, all connections share a line that carries so much each way. It carries nothing
    more for a client that has closed its connection. A close is passed on after `linger` seconds.
    """

    def __init__(self, target: str, rate: float | None = None, linger: float = 0) -> None:
        self.target, self.linger = urlsplit(target).netloc or target, linger
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        self.url = f"http://{self.address}"
        self.up, self.down, self.refuses = threading.Event(), threading.Event(), False
        self.links: set[socket.socket] = set()
        self.up.set()
        self.down.set()
        self.rate, self.free_at, self.lock = rate, {self.up: 0.0, self.down: 0.0}, threading.Lock()
        background(self.accept)

    def accept(self) -> None:
        while True:
            near, _ = self.server.accept()
            try:
                if self.refuses:
                    raise OSError
                far = dial(self.target, timeout=None)
            except OSError:
                near.close()
                continue
            near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.links |= {near, far}
            background(self.pump, near, far, self.up, near)
            background(self.pump, far, near, self.down, near)

    def pump(self, source: socket.socket, sink: socket.socket, gate: threading.Event, client: socket.socket) -> None:
        with suppress(OSError, ValueError):
            left = select.poll()
            left.register(client, select.POLLRDHUP)
            while data := source.recv(1448 if self.rate else 16384):
                gate.wait()
                if self.rate:
                    if left.poll(0):
                        break
                    with self.lock:
                        due = self.free_at[gate] = (
                            max(self.free_at[gate], time.monotonic() - 0.01) + len(data) / self.rate
                        )
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        time.sleep(self.linger)
        for link in (source, sink):
            self.end(link)
        source.close()

    def end(self, link: socket.socket) -> None:
        self.links.discard(link)
        with suppress(OSError):
            link.shutdown(socket.SHUT_RDWR)

    def cut(self) -> None:
        for link in list(self.links):
            self.end(link)
        self.up.set()
        self.down.set()


class FrontProxy:
    """It can cut or freeze its connections, and answer in the node's place."""

    def __init__(self, api: str) -> None:
        self.target = urlsplit(api).netloc
        self.server = socket.create_server(("127.0.0.1", 0))
        self.api = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        self.links: list[socket.socket] = []
        self.frozen: set[socket.socket] = set()
        self.status: int | None = None
        background(self._accept)

    def cut(self, status: int | None = None) -> None:
        """Closes all connections. Until `mend`, new ones get a page with this status, or are closed if it is 0."""
        self.status = status
        for link in self.links:
            with suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)
        self.links = []

    def freeze(self) -> None:
        """Open connections stay open and carry nothing more."""
        self.frozen.update(self.links)

    def mend(self) -> None:
        self.status = None

    def _accept(self) -> None:
        while True:
            background(self._serve, self.server.accept()[0])

    def _serve(self, near: socket.socket) -> None:
        with suppress(OSError), near:
            if (status := self.status) is not None:
                near.recv(65536)
                if status:
                    page = b"<html><body>The proxy has nothing behind it.</body></html>"
                    near.sendall(
                        b"HTTP/1.1 %d Proxy\r\nContent-Type: text/html\r\nLocation: /portal\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s"
                        % (status, len(page), page)
                    )
                return
            host, port = self.target.split(":")
            with socket.create_connection((host, int(port))) as far:
                self.links += [near, far]
                back = background(self._pump, far, near)
                self._pump(near, far)
                back.join()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                if source not in self.frozen:
                    sink.sendall(data)
        if source not in self.frozen:
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)
