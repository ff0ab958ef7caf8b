"""A webhook that answers `100 Continue` without end must not take a core of the node, or hold up others' notifications.

hyper's client skips any number of 1xx heads (RFC 9110, 15.2), and the node bounds only the time. All requests share one
worker thread. Eve points eight webhooks at such a server of her own, over HTTPS, and Bob has a sound one.

With --control her server stays silent instead. With --plain it has no TLS, as in a network that the operator has opened.
"""

import json
import os
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

from ..drivers.api import Api, Json
from ..drivers.cluster import cluster
from ..drivers.people import User
from ..drivers.steps import CONTROL, need, within

arrivals: list[float] = []


def chat(node: Api, call: str, **fields: object) -> Json:
    status, answer = node.call("POST", f"/v1/chat/{call}", json.dumps(fields))
    need(status == 200, f"set-up: {call} got {status} {answer}")
    return answer


def serve(link: socket.socket) -> None:
    with suppress(OSError):
        link = link if "--plain" in sys.argv else tls.wrap_socket(link, server_side=True)
        request = link.recv(65536)
        if request.startswith(b"POST /bob"):
            arrivals.append(time.monotonic())
            link.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")
        while not request.startswith(b"POST /bob") and not CONTROL:
            link.sendall(b"HTTP/1.1 100 Continue\r\n\r\n" * 10_000)
        while link.recv(65536):
            pass


def listen() -> None:
    while True:
        threading.Thread(target=serve, args=(server.accept()[0],), daemon=True).start()


with tempfile.TemporaryDirectory() as keys:
    key, certificate = f"{keys}/key.pem", f"{keys}/certificate.pem"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-subj",
            "/CN=hook",
            "-days",
            "1",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-addext",
            "basicConstraints=CA:FALSE",
        ]
        + ["-keyout", key, "-out", certificate],
        check=True,
        capture_output=True,
    )
    os.environ["SSL_CERT_FILE"] = certificate
    tls, server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), socket.create_server(("127.0.0.1", 0))
    tls.load_cert_chain(certificate, key)
    site = f"http{'' if '--plain' in sys.argv else 's'}://127.0.0.1:{server.getsockname()[1]}"
    threading.Thread(target=listen, daemon=True).start()
    with cluster('--nodes 4 --stores 3 --set api.notifications.allowed_networks=["127.0.0.1/32"]') as net:
        node = net.relays[0]
        ada, bob, eve = (User(node, name) for name in ("ada", "bob", "eve"))
        room = chat(ada, "create", name="Garden", kind="public")["room"]
        for user in (bob, eve):
            chat(user, "join", link=chat(ada, "link", room=room)["link"])
        chat(bob, "add_webhook", url=f"{site}/bob")
        for number in range(8):
            chat(eve, "add_webhook", url=f"{site}/eve{number}")

        def ticks() -> int:
            return sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().split()[13:15]))

        chat(ada, "send", room=room, text="@eve hello")
        time.sleep(1)
        before, start = ticks(), time.monotonic()
        for number in range(20):
            chat(ada, "send", room=room, text=f"@bob {number}")
        within(20, lambda: len(arrivals) >= 20)
        took, count = time.monotonic() - start, len(arrivals)
        time.sleep(max(0, 8 - took))
        cores = (ticks() - before) / os.sysconf("SC_CLK_TCK") / (time.monotonic() - start)
        print(f"Bob had {count} of 20 notifications after {took:.1f} s, and the node used {cores:.2f} cores")
        sys.exit(took > 5 or cores > 0.5)
