"""A node that started with its clock behind must renew its certificate once the clock is right.

rustls-acme works out the time of renewal once, from the wall clock as it loads the certificate, and then sleeps on the
steady clock (state.rs, `deploy_cert`). A machine with no clock battery, or a restored snapshot, starts in the past. Here the
cached certificate has a day left of 90, the node starts 90 days behind, and its clock is corrected 5 s later. The
"authority" is a port of this script, which only notes a connection. Needs `faketime`'s library and `cryptography`.

With --control the clock is right from the start.
"""

import base64
import datetime
import glob
import hashlib
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives import serialization as pem
from cryptography.hazmat.primitives.asymmetric import ec

from ..drivers.network import Network
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, need, within

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
need(FAKETIME, "set-up: libfaketime is not installed")
DOMAIN = "chat.example"


def cached_certificate() -> bytes:
    key, name = ec.generate_private_key(ec.SECP384R1()), x509.Name.from_rfc4514_string(f"CN={DOMAIN}")
    end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, end - datetime.timedelta(days=90), end)
    return key.private_bytes(pem.Encoding.PEM, pem.PrivateFormat.PKCS8, pem.NoEncryption()) + certificate.sign(
        key, hashes.SHA256()
    ).public_bytes(pem.Encoding.PEM)


with Network() as net, socket.create_server(("127.0.0.1", 0)) as authority:
    directory = f"https://127.0.0.1:{authority.getsockname()[1]}/directory"
    node = net.add("1GB", "ada").start()
    need(within(10, lambda: node.status()), "set-up: the node did not start")
    node.child.terminate()
    node.child.wait()
    config, clock, log = node.config, net.folder / "clock", net.folder / "log"
    acme = f'acme = {{ domains = ["{DOMAIN}"], directory = "{directory}" }}'
    config.write_text(config.read_text().replace("\n[api]\n", f"\n[api]\n{acme}\n"))
    name = hashlib.sha256(
        b"\1" + b"".join(bytes([len(it)]) + it.encode() for it in (DOMAIN, directory, "ecdsa-p384"))
    ).digest()
    cache = Path(node.data, "acme", "cached_cert_" + base64.urlsafe_b64encode(name).decode().rstrip("="))
    cache.parent.mkdir()
    cache.write_bytes(cached_certificate())
    clock.write_text("+0" if CONTROL else "-90d")
    faked = {
        "LD_PRELOAD": FAKETIME[0],
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    node.process = subprocess.Popen(
        [BINARY, "node", "--config", config],
        env={**os.environ, **faked},
        stdout=log.open("w"),
        stderr=subprocess.STDOUT,
    )
    need(within(15, lambda: "DeployedCachedCert" in log.read_text()), f"set-up: not loaded: {log.read_text()[-300:]}")
    time.sleep(5)
    clock.write_text("+0")
    authority.settimeout(100)
    start = time.monotonic()
    try:
        authority.accept()
        print(f"the node asked for a new certificate {time.monotonic() - start:.0f} s after its clock was right")
    except TimeoutError:
        node.child.terminate()
        node.child.wait()
        need(log.read_text().splitlines()[-1][:10] > log.read_text()[:10], "set-up: the node's clock was not corrected")
        sys.exit("100 s after its clock was right, the node has not asked to renew a certificate with one day left")
