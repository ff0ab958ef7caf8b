"""A small asyncio client for a node's WebSocket, in JSON."""

import asyncio
import json
import resource
import socket

resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
BROKEN = (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError)


class Link:
    @classmethod
    async def open(cls, node, token=None, window=None):
        self, (host, port) = cls(), node.api.removeprefix("http://").split(":")
        raw = socket.socket()
        raw.setblocking(False)
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if window:
            raw.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window)
        try:
            await asyncio.get_running_loop().sock_connect(raw, (host, int(port)))
        except BaseException:
            raw.close()
            raise
        self.reader, self.writer = await asyncio.open_connection(sock=raw)
        try:
            self.writer.write(
                (
                    f"GET /v1/ws?notices=true&cursors=true HTTP/1.1\r\nHost: {host}\r\nUpgrade: websocket\r\n"
                    f"Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\n"
                    f"Authorization: Bearer {token or node.token}\r\n\r\n"
                ).encode()
            )
            head = await self.reader.readuntil(b"\r\n\r\n")
            if b" 101 " not in head:
                raise ConnectionError(head[:40])
            self.hello = await self.receive()
        except BaseException:
            self.close()
            raise
        return self

    def send(self, **request):
        body = json.dumps(request).encode()
        size = len(body)
        size = (
            bytes([128 | size])
            if size < 126
            else b"\xfe" + size.to_bytes(2, "big")
            if size < 65536
            else b"\xff" + size.to_bytes(8, "big")
        )
        self.writer.write(b"\x81" + size + bytes(4) + body)

    async def receive(self):
        body = b""
        while True:
            first, size = await self.reader.readexactly(2)
            if size > 125:
                size = int.from_bytes(await self.reader.readexactly(2 if size == 126 else 8), "big")
            part = await self.reader.readexactly(size)
            if first & 15 == 8:
                raise ConnectionError("closed")
            if first & 15 < 8:
                body += part
                if first & 128:
                    return json.loads(body)

    def close(self):
        self.writer.transport.abort()
