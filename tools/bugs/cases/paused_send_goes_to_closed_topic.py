"""`updates` misses nothing, and each message that a room's level asks for notifies.

Relays are paused for 75 s while their users send to a private room. Meanwhile Ada removes Eve, which moves the room to a new topic, and
a minute later her node stops following the old one. The relays go on, and publish what they had planned, in the old topic. The clients
repeat each unanswered send with its key. That gets 200 with nothing published, since the first try is stored. Ada's `updates` never
give those messages, until somebody on her node reads a page. With --control nobody is removed.
"""

import os
import signal
import socket
import time
from pathlib import Path
from typing import Any

from ..drivers.api import dial
from ..drivers.network import Network
from ..drivers.node import Node
from ..drivers.people import Person
from ..drivers.steps import CONTROL, background, each, finish, need, within
from ..drivers.websocket import frame, handshake


def send_and_pause(node: Node, sender: Person, room: str, delay: float) -> list[tuple[Person, str]]:
    """Pauses the node `delay` after the thread of its rooms has woken for a burst of sends. Returns their keys."""
    keys, link = [f"{sender.name}-{n}" for n in range(60)], dial(node.address)
    link.sendall(handshake(sender, "/v1/chat"))
    need(b" 101 " in link.recv(4096), "set-up: no WebSocket")
    thread = next(it for it in Path(f"/proc/{node.pid}/task").glob("*/stat") if "(rooms)" in it.read_text())
    calls = [{"type": "send", "tag": n + 1, "room": room, "key": key, "text": key} for n, key in enumerate(keys)]
    sender.do("typing", room=room)
    time.sleep(0.3)
    link.sendall(b"".join(map(frame, calls)))
    end = time.monotonic() + 0.1
    while "(rooms) S" in thread.read_text() and time.monotonic() < end:
        pass
    time.sleep(delay)
    os.kill(node.pid, signal.SIGSTOP)
    links.append(link)
    return [(sender, key) for key in keys]


links: list[socket.socket] = []
with Network() as net:
    a, _, _, *relays = net.start(3, 8)
    ada, eve = Person(a, "ada"), Person(a, "eve")
    senders = [Person(node, f"bob{n}") for n, node in enumerate(relays)]
    room = ada.room("Garden", eve, *senders)
    cursor = ada.do("me")["cursor"]
    given: set[str] = set()

    def follow() -> None:
        global cursor
        while True:
            code, news = ada.ask("updates", after=cursor, wait=True)
            given.update(it["id"] for it in news.get("messages", []))
            cursor = news.get("cursor", cursor)
            time.sleep(0 if code == 200 else 0.3)

    background(follow)
    sends = [send_and_pause(node, who, room, n / 4000) for n, (node, who) in enumerate(zip(relays, senders))]
    if not CONTROL:
        ada.do("remove", room=room, who=eve.id)
    time.sleep(75)
    for node in relays:
        os.kill(node.pid, signal.SIGCONT)
    time.sleep(10)

    def retry(it: tuple[Person, str]) -> Any:
        return it[0].do("send", room=room, key=it[1], text=it[1])["id"]

    by_relay = [set(each(retry, it, threads=4)) for it in sends]
    acked = set().union(*by_relay)
    last = senders[0].do("send", room=room, text="the last")["id"]
    need(within(20, lambda: last in given), "set-up: Ada's updates are not live")
    within(30, lambda: acked <= given)
    missed = acked - given
    print("missed, by relay:", [len(it & missed) for it in by_relay])
    print("a page has", len(missed & {it["id"] for it in ada.messages(room)}), "of those")
    finish(not missed, f"{len(missed)} of {len(acked)} acknowledged messages had not come in `updates` after 30 s")
