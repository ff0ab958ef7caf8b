"""An IRC client, and the users who talk and listen through it."""

import re
import socket
import time
from contextlib import closing, suppress

from . import api
from .crowd import PAUSE, Crowd
from .record import NO_ANSWER, STATUS, Call, Delivery, Message, Node, Notice, Publish, Subscribe

CAPABILITIES = "batch server-time message-tags echo-message standard-replies draft/chathistory"
MESSAGE = re.compile(r"msgid=([0-9a-f]+)-(\d+)")
FAILURE = re.compile(r" FAIL \w+ (\w+) \S+ :(.*)")


class Irc:
    """Raises one of `api.BROKEN` when the connection fails."""

    def __init__(self, node: Node) -> None:
        host, _, port = node.irc.rpartition(":")
        self.node, self.socket = node, socket.create_connection((host, int(port)), api.TIMEOUT)
        self.lines = self.socket.makefile(encoding="utf-8", errors="replace", newline="\n")
        self.ask(f"CAP REQ :{CAPABILITIES}", f"PASS {node.token}", "NICK admin", "USER admin 0 * :admin", "CAP END")

    def ask(self, *commands: str) -> list[str]:
        """Gives what was said up to the answer to a `PING` behind the commands."""
        self.socket.sendall("".join(f"{command}\r\n" for command in (*commands, "PING done")).encode())
        said: list[str] = []
        while not re.match(r"(@\S+ )?:\S+ PONG ", line := self.lines.readline()):
            if not line:
                raise ConnectionResetError
            said.append(line.rstrip())
        return said

    def call(self, command: str, success: int) -> tuple[Call, list[str]]:
        call, said = Call(self.node.name, time.time(), 0.0, NO_ANSWER, via="irc"), []
        with suppress(*api.BROKEN):
            said = self.ask(command)
            call.status = success
            if failure := next(
                (it for line in said if " PRIVMSG #" not in line and (it := FAILURE.search(line))), None
            ):
                call.error, call.reason = failure[1].lower(), failure[2]
                call.status = STATUS.get(call.error, 500)
        call.end = time.time()
        return call, said

    def close(self) -> None:
        self.lines.close()
        self.socket.close()


def message(line: str, fingerprint: str = "") -> Message | None:
    named = MESSAGE.search(line.partition(" ")[0])
    return Message(int(named[2]), named[1], fingerprint) if named else None


def talk(crowd: Crowd, node: Node, rate: float) -> None:
    """IRC has no keys, so nothing is sent twice. An echo is the acknowledgement."""
    writer = next(crowd.numbers)
    while not crowd.stop_writing.wait(PAUSE):
        with suppress(*api.BROKEN), closing(Irc(node)) as irc:
            while not crowd.stop_writing.wait(crowd.random.expovariate(rate)):
                topic, text = crowd.random.choice(crowd.channels), f"{next(crowd.numbers)} says: é"
                mark = api.fingerprint(topic, node.id, text.encode())
                call, said = irc.call(f"PRIVMSG #{topic} :{text}", 201)
                echo = next((it for line in said if (it := message(line, mark))), None)
                crowd.journal.add(Publish(**vars(call), topic=topic, writer=writer, fingerprint=mark, message=echo))
                if call.status == NO_ANSWER:
                    break


def listen(crowd: Crowd, topic: str) -> None:
    """IRC cannot resume, so each connection is a reader of its own. It stays for as long as its node does."""
    while not crowd.stop_reading.wait(PAUSE):
        reader = next(crowd.numbers)
        with suppress(*api.BROKEN), closing(Irc(crowd.random.choice(crowd.honest))) as irc:
            call, said = irc.call(f"JOIN #{topic}", 200)
            crowd.journal.add(Subscribe(**vars(call), topic=topic, reader=reader))
            while call.status == 200 and all(hear(crowd, reader, line) for line in said):
                if crowd.stop_reading.wait(0.05):
                    return
                said = irc.ask()
        crowd.journal.add(Notice(reader, time.time(), "ended"))


def hear(crowd: Crowd, reader: int, line: str) -> bool:
    """Says whether the channel goes on."""
    if heard := message(line):
        crowd.journal.add(Delivery(reader, time.time(), heard))
    elif re.match(r"(@\S+ )?:\S+ NOTICE #", line):
        crowd.journal.add(Notice(reader, time.time(), "live" if "Live again" in line else "interrupted"))
    return not re.match(r"(@\S+ )?:\S+ KICK ", line)
