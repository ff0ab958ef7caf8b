"""As much of a WebSocket client (RFC 6455) as the API needs."""

import base64
import json
import secrets
import select
import struct
import time
from typing import Any

from . import api
from .binary import PROTOCOL, Translator
from .record import Node

TEXT, BINARY, CLOSE, FINAL, MASKED = 0x01, 0x02, 0x08, 0x80, 0x80


class WebSocket:
    """Raises one of `api.BROKEN` when the connection fails."""

    def __init__(self, node: Node, binary: bool = False) -> None:
        self.translator = Translator() if binary else None
        self.kind = FINAL | (BINARY if binary else TEXT)
        http = api.Connection(node).http
        key = base64.b64encode(secrets.token_bytes(16)).decode()
        upgrade = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13"}
        headers = {"Authorization": f"Bearer {node.token}", "Sec-WebSocket-Key": key, **upgrade}
        headers |= {"Sec-WebSocket-Protocol": PROTOCOL} if binary else {}
        http.request("GET", "/v1/ws?notices=true", headers=headers)
        self.socket, self.unsent, self.buffer, self.heard = http.sock, bytearray(), bytearray(), time.time()
        while b"\r\n\r\n" not in self.buffer:
            self.read()
        head, _, self.buffer = self.buffer.partition(b"\r\n\r\n")
        if head.split()[1] != b"101":
            raise ConnectionRefusedError(head)

    def read(self) -> None:
        if not (data := self.socket.recv(1 << 18)):
            raise ConnectionResetError
        self.buffer += data
        self.heard = time.time()

    def queue(self, request: dict[str, Any]) -> None:
        body = self.translator.encode(request) if self.translator else json.dumps(request).encode()
        size = len(body)
        if size < 126:
            head = struct.pack(">BB", self.kind, MASKED | size)
        elif size < 1 << 16:
            head = struct.pack(">BBH", self.kind, MASKED | 126, size)
        else:
            head = struct.pack(">BBQ", self.kind, MASKED | 127, size)
        mask = secrets.token_bytes(4)
        masked = int.from_bytes(body) ^ int.from_bytes((mask * (size // 4 + 1))[:size])
        self.unsent += head + mask + masked.to_bytes(size)

    def receive(self, wait: float) -> list[dict[str, Any]]:
        """Sends what is queued, and gives the answers that have come, after waiting at most `wait` for one."""
        if self.unsent:
            self.socket.sendall(self.unsent)
            self.unsent.clear()
        if answers := self.parse():
            return answers
        if select.select([self.socket], [], [], max(wait, 0))[0]:
            self.read()
        elif time.time() - self.heard > api.TIMEOUT:
            raise TimeoutError
        return self.parse()

    def parse(self) -> list[dict[str, Any]]:
        answers: list[dict[str, Any]] = []
        while len(self.buffer) >= 2:
            kind, size = self.buffer[:2]
            start = {126: 4, 127: 10}.get(size, 2)
            end = start + (size if start == 2 else int.from_bytes(self.buffer[2:start]))
            if len(self.buffer) < end:
                break
            if kind == FINAL | CLOSE:
                self.buffer.clear()
                break
            if kind != self.kind or size & MASKED:
                raise ValueError(f"a node sent a frame that starts with {self.buffer[:2].hex()}")
            body = bytes(self.buffer[start:end])
            answers += self.translator.decode(body) if self.translator else [json.loads(body)]
            del self.buffer[:end]
        return answers
