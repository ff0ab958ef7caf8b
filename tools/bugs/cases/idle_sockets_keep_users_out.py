"""Somebody with no token keeps 9,000 silent sockets open to a node's API for 20 s, and opens another for each that
the node closes. A user's publish on a new connection must still take under 300 ms. The node lets in 2,048 guests
each half second, in the order of the kernel's queue, so the user waits behind them, or finds that queue full.

With --few-files the node may open only 1,024 files. --control keeps 1,000 sockets, or 500 with that."""

import multiprocessing
import resource
import select
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, each, need, within

FEW_FILES = "--few-files" in sys.argv
SOCKETS, SECONDS = (500 if FEW_FILES else 1000) if CONTROL else 9000, 20
resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] > SOCKETS + 100, "set-up: too few files are allowed")


def crowd(address: str) -> None:
    poll, end, opened = select.epoll(), time.monotonic() + SECONDS, 0
    links: dict[int, socket.socket] = {}
    while time.monotonic() < end:
        while len(links) < SOCKETS:
            link = socket.socket(socket.AF_INET, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            link.connect_ex(address)
            links[link.fileno()], opened = link, opened + 1
            poll.register(link, select.EPOLLIN)
        for file, _ in poll.poll(0.1):
            links.pop(file).close()
    print(f"{opened // SECONDS} sockets a second were opened")


with cluster("--nodes 4 --stores 3") as net:
    node = net.relays[0]
    if FEW_FILES:
        node.kill()
        command: list[str | Path] = ["prlimit", "--nofile=1024", BINARY, "node", "--config", node.config]
        node.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        need(within(30, node.ready), "set-up: the node did not come back")
    ada = Person(node, "ada", pace=BRISK, rate=UNLIMITED)
    host, port = node.api.removeprefix("http://").split(":")
    other = multiprocessing.get_context("fork").Process(target=crowd, args=((host, int(port)),))
    other.start()
    time.sleep(2)

    def publish(n: int) -> tuple[int, float]:
        time.sleep(n / 4)
        began = time.monotonic()
        return ada.publish("t", "hello")[0], time.monotonic() - began

    answers = each(publish, range(40), threads=40)
    other.join()
    times = sorted(took for _, took in answers)
    failed, slow = sum(status != 201 for status, _ in answers), sum(took > 0.3 for took in times)
    print(
        f"{slow} of 40 publishes took over 300 ms, and {failed} failed; median {times[20]:.2f} s, most {times[-1]:.2f} s"
    )
    sys.exit(slow + failed > 0)
