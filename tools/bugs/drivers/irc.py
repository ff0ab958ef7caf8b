"""Two small IRC clients: one that reads only when it asks, and one that reads all the time."""

import re
import socket
import time
from contextlib import suppress

from .api import Api, dial
from .steps import background

CAPS = "batch message-tags server-time draft/chathistory echo-message"


def login(user: Api, caps: str) -> str:
    return f"CAP REQ :{caps}\r\nPASS {user.token}\r\nNICK x\r\nUSER x 0 * :x\r\nCAP END"


class Irc:
    def __init__(self, user: Api, caps: str = CAPS) -> None:
        self.link = dial(user.irc)
        self.input = self.link.makefile("rb")
        self.welcome = self.ask(login(user, caps))
        self.heard: list[str] = []

    def poll(self) -> list[str]:
        """Adds what has come meanwhile to `heard`, and returns all of that."""
        self.heard += self.ask("LIST")
        return self.heard

    def ask(self, command: str) -> list[str]:
        """The lines that come before the answer to a PING after the command."""
        self.link.sendall(command.encode() + b"\r\nPING :done\r\n")
        lines: list[str] = []
        while " PONG " not in (line := self.input.readline().decode()):
            if not line:
                raise ConnectionError(lines[-1:])
            lines.append(line.rstrip("\r\n"))
        return lines

    def close(self) -> None:
        self.input.close()
        self.link.close()


class Line:
    def __init__(self, raw: str) -> None:
        self.raw, self.at = raw, time.monotonic()
        parts = re.match(r"(?:@(\S+) )?(?::(\S+) )?(.*)", raw)
        assert parts, "every part may be empty"
        tags, source, rest = parts.groups("")
        self.tags = dict(tag.partition("=")[::2] for tag in tags.split(";")) if tags else {}
        self.nick = source.partition("!")[0]
        words, colon, last = rest.partition(" :")
        self.verb, *self.params = words.split(" ") + [last] * bool(colon)
        self.text = self.params[-1] if self.params else ""

    def __repr__(self) -> str:
        return self.raw


class IrcReader:
    """`lines` fills with all that the node sends."""

    def __init__(self, user: Api, caps: str = CAPS) -> None:
        self.link, self.is_open, self.pings = dial(user.irc, timeout=None), True, 0
        self.lines: list[Line] = []
        background(self.read)
        self.ask(login(user, caps))

    def read(self) -> None:
        with suppress(OSError):
            for raw in self.link.makefile("rb"):
                if not raw.endswith(b"\n"):
                    break
                line = Line(raw.decode().rstrip("\r\n"))
                if line.verb == "PING":
                    self.send(f"PONG :{line.text}")
                self.lines.append(line)
        self.is_open = False

    def send(self, text: str) -> None:
        self.link.sendall(text.encode() + b"\r\n")

    def ask(self, command: str, seconds: float = 60) -> list[Line]:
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

    def close(self) -> None:
        with suppress(OSError):
            self.link.shutdown(socket.SHUT_RDWR)
        self.link.close()
