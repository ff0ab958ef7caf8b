"""A proxy that can lose answers, an IRC client with a reader of its own, and users of rooms."""

import json
import os
import re
import select
import socket
import sys
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from harness import need
from talk import dial


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def python_client():
    """The project's Python package. Its dependencies must be installed."""
    sys.path.insert(0, os.path.join(os.getcwd(), "python", "src"))
    try:
        import ledgerpost
    except ImportError as error:
        sys.exit(f"set-up: pip install ./python ({error})")
    return ledgerpost


def chat(user, call, **fields):
    """A call of rooms that must succeed."""
    for _ in range(30):
        status, reply = user.call("POST", f"/v1/chat/{call}", json.dumps(fields))
        if status not in (0, 429, 503):
            break
        time.sleep(1)
    need(status == 200, f"set-up: {call} got {status} {reply}")
    return reply


def shared_room(founder, *others, kind="public"):
    room = chat(founder, "create", name="garden", kind=kind)["room"]
    link = chat(founder, "link", room=room)["link"]
    for user in others:
        chat(user, "join", link=link)
    return room


class Proxy:
    """TCP on loopback. While `up` or `down` is clear, the bytes of that direction wait.

    With a `rate`, in bytes a second, all connections share a line that carries so much each way. It carries nothing
    more for a client that has closed its connection. A close is passed on after `linger` seconds.
    """

    def __init__(self, target, rate=None, linger=0):
        self.target, self.linger = urlsplit(target).netloc or target, linger
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        self.url = f"http://{self.address}"
        self.up, self.down, self.links, self.refuses = threading.Event(), threading.Event(), set(), False
        self.up.set(), self.down.set()
        self.rate, self.free_at, self.lock = rate, {self.up: 0, self.down: 0}, threading.Lock()
        background(self.accept)

    def accept(self):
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

    def pump(self, source, sink, gate, client):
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

    def end(self, link):
        self.links.discard(link)
        with suppress(OSError):
            link.shutdown(socket.SHUT_RDWR)

    def cut(self):
        for link in list(self.links):
            self.end(link)
        self.up.set(), self.down.set()


class Line:
    def __init__(self, raw):
        self.raw, self.at = raw, time.monotonic()
        tags, source, rest = re.match(r"(?:@(\S+) )?(?::(\S+) )?(.*)", raw).groups()
        self.tags = dict(tag.partition("=")[::2] for tag in tags.split(";")) if tags else {}
        self.nick = (source or "").partition("!")[0]
        words, colon, last = rest.partition(" :")
        self.verb, *self.params = words.split(" ") + [last] * bool(colon)
        self.text = self.params[-1] if self.params else ""

    def __repr__(self):
        return self.raw


class Irc:
    """`lines` fills with all that the node sends."""

    def __init__(
        self,
        address,
        token,
        username="x",
        on_line=None,
        caps="batch message-tags server-time draft/chathistory echo-message",
    ):
        self.link, self.lines, self.on_line = dial(address, timeout=None), [], on_line
        self.is_open, self.pings = True, 0
        background(self.read)
        self.ask(f"CAP REQ :{caps}\r\nPASS {token}\r\nNICK x\r\nUSER {username} 0 * :x\r\nCAP END")

    def read(self):
        with suppress(OSError):
            for raw in self.link.makefile("rb"):
                if not raw.endswith(b"\n"):
                    break
                line = Line(raw.decode().rstrip("\r\n"))
                if line.verb == "PING":
                    self.send(f"PONG :{line.text}")
                if self.on_line:
                    self.on_line(line)
                self.lines.append(line)
        self.is_open = False

    def send(self, text):
        self.link.sendall(text.encode() + b"\r\n")

    def ask(self, command, seconds=60):
        """The lines that come before the answer to a PING after the command."""
        start, self.pings, deadline = len(self.lines), self.pings + 1, time.monotonic() + seconds
        self.send(f"{command}\r\nPING :p{self.pings}")
        seen = start
        while time.monotonic() < deadline:
            was_open = self.is_open
            while seen < len(self.lines):
                if self.lines[seen].verb == "PONG" and self.lines[seen].text == f"p{self.pings}":
                    return self.lines[start:seen]
                seen += 1
            if not was_open:
                raise ConnectionError(self.lines[-1:])
            time.sleep(0.005)
        raise TimeoutError(command)

    def close(self):
        with suppress(OSError):
            self.link.shutdown(socket.SHUT_RDWR)
        self.link.close()
