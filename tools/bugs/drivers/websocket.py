"""A node's WebSocket in JSON, with a blocking client and one for asyncio. Neither answers a ping."""

import asyncio
import json
import resource
import socket
from typing import Self
from urllib.parse import urlsplit

from .api import Api, Json, dial

TEXT, CLOSE = 1, 8


def handshake(user: Api, path: str) -> bytes:
    return (
        f"GET {path} HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\nAuthorization: Bearer {user.token}\r\n\r\n"
    ).encode()


def frame(request: object) -> bytes:
    body = json.dumps(request).encode()
    if len(body) < 126:
        size = bytes([128 | len(body)])
    elif len(body) < 65536:
        size = b"\xfe" + len(body).to_bytes(2, "big")
    else:
        size = b"\xff" + len(body).to_bytes(8, "big")
    return bytes([128 | TEXT]) + size + bytes(4) + body


def long_size(size: int) -> int:
    """How many further bytes give the size of a frame that has this one in its head."""
    return {126: 2, 127: 8}.get(size, 0)


class Socket:
    def __init__(self, user: Api) -> None:
        self.link = dial(urlsplit(user.api).netloc)
        self.link.sendall(handshake(user, "/v1/ws?notices=true"))
        self.input = self.link.makefile("rb")
        status = self.input.readline()
        if b" 101 " not in status:
            raise ConnectionError(status)
        while self.input.readline().strip():
            pass
        self.hello = self.receive()

    def send(self, **request: object) -> None:
        self.link.sendall(frame(request))

    def receive(self) -> Json:
        head = self.input.read(2)
        if len(head) < 2:
            raise ConnectionError("closed")
        body = self.input.read(int.from_bytes(self.input.read(long_size(head[1])), "big") or head[1])
        if head[0] & 15 == CLOSE:
            raise ConnectionError(f"closed: {body[2:]!r}")
        message: Json = json.loads(body)
        return message

    def answer(self) -> Json:
        """The next message that is no greeting."""
        while (message := self.receive())["type"] == "hello":
            pass
        return message

    def close(self) -> None:
        self.input.close()
        self.link.close()


class Link:
    hello: Json

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    @classmethod
    async def open(cls, user: Api, path: str = "/v1/ws?notices=true&cursors=true") -> Self:
        host, port = urlsplit(user.api).netloc.split(":")
        self = cls(*await asyncio.open_connection(host, int(port), family=socket.AF_INET))
        try:
            self.writer.write(handshake(user, path))
            head = await self.reader.readuntil(b"\r\n\r\n")
            if b" 101 " not in head:
                raise ConnectionError(head[:40])
            self.hello = await self.receive()
        except BaseException:
            self.close()
            raise
        return self

    def send(self, **request: object) -> None:
        self.writer.write(frame(request))

    async def receive(self) -> Json:
        body = b""
        while True:
            first, size = await self.reader.readexactly(2)
            size = int.from_bytes(await self.reader.readexactly(long_size(size)), "big") or size
            part = await self.reader.readexactly(size)
            if first & 15 == CLOSE:
                raise ConnectionError("closed")
            if first & 15 < CLOSE:
                body += part
                if first & 128:
                    message: Json = json.loads(body)
                    return message

    def close(self) -> None:
        self.writer.transport.abort()


def allow_many_files() -> None:
    """For this script, and the nodes that it starts from now on."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
