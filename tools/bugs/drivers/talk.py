"""Small blocking clients for a node's WebSocket and IRC ports."""

import base64
import json
import os
import socket
import struct
from urllib.parse import urlsplit

from harness import Node, need


def add_user(node, name, **profile):
    """A view of the node with a new user's token."""
    status, reply = node.call("POST", "/v1/users", json.dumps({"name": name, **profile}))
    need(status == 201, f"cannot add a user: {status} {reply}")
    return Node({**node.__dict__, "token": reply["token"]})


def dial(address, window=None, timeout=15):
    host, port = address.rsplit(":", 1)
    link = socket.socket()
    if window:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.settimeout(timeout)
    link.connect((host, int(port)))
    return link


def frame(payload, opcode):
    size = len(payload)
    length = (
        bytes([128 | size])
        if size < 126
        else struct.pack("!BH", 254, size)
        if size < 65536
        else struct.pack("!BQ", 255, size)
    )
    return bytes([128 | opcode]) + length + bytes(4) + payload


def number(value):
    """LEB128."""
    out = bytearray()
    while value > 127:
        out.append(value & 127 | 128)
        value >>= 7
    return bytes(out + bytes([value]))


def counted(data):
    return number(len(data)) + data


class Socket:
    def __init__(self, node, binary=False, window=None, timeout=15):
        self.link = dial(urlsplit(node.api).netloc, window, timeout)
        self.link.sendall(
            (
                "GET /v1/ws?notices=true HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
                f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
                f"Sec-WebSocket-Protocol: ledgerpost.v1.{'binary' if binary else 'json'}\r\n"
                f"Authorization: Bearer {node.token}\r\n\r\n"
            ).encode()
        )
        self.input = self.link.makefile("rb")
        status = self.input.readline()
        if b" 101 " not in status:
            raise ConnectionError(status)
        while self.input.readline().strip():
            pass
        self.hello = self.raw() if binary else self.next()

    def send(self, **request):
        self.link.sendall(frame(json.dumps(request).encode(), 1))

    def raw(self):
        head = self.input.read(2)
        if len(head) < 2:
            raise ConnectionError("closed")
        size = head[1] & 127
        if size > 125:
            size = int.from_bytes(self.input.read(2 if size == 126 else 8), "big")
        body = self.input.read(size)
        if head[0] & 15 == 8:
            raise ConnectionError(f"closed: {body[2:]}")
        return body

    def next(self):
        return json.loads(self.raw())

    def answer(self):
        """The next message that is no greeting."""
        while (message := self.next())["type"] == "hello":
            pass
        return message

    def close(self):
        self.input.close()
        self.link.close()


class Irc:
    def __init__(self, node, caps="batch message-tags server-time draft/chathistory echo-message"):
        self.link = dial(node.irc)
        self.input = self.link.makefile("rb")
        self.welcome = self.ask(f"CAP REQ :{caps}\r\nPASS {node.token}\r\nNICK x\r\nUSER x 0 * :x\r\nCAP END")

    def ask(self, command):
        """The lines that come before the answer to a PING after the command."""
        self.link.sendall(command.encode() + b"\r\nPING :done\r\n")
        lines = []
        while " PONG " not in (line := self.input.readline().decode()):
            if not line:
                raise ConnectionError(lines[-1:])
            lines.append(line.rstrip("\r\n"))
        return lines

    def close(self):
        self.input.close()
        self.link.close()
