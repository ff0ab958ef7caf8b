"""A running node whose clock jumps far ahead must not order certificates without pause.

It has a fresh certificate for 90 days from Pebble, on loopback. Its clock then steps 70 days ahead for 40 s. Each new certificate
seems due at once, so it orders the next. A real authority gives five a week for a name. Needs `pebble` and `faketime`'s library.

--control steps 10 days.
"""

import datetime
import glob
import json
import os
import subprocess
import time
from contextlib import ExitStack

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives import serialization as pem
from cryptography.hazmat.primitives.asymmetric import ec

from ..drivers.network import HOST, free_port
from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, within

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
assume(FAKETIME, "libfaketime is not installed")

with OperatedNetwork() as net, ExitStack() as running:
    node = net.join("a", "founder")
    authority, management, dns, dns_management = (f"127.0.0.1:{free_port()}" for _ in range(4))
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=localhost")
    now, year = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=365)
    draft = x509.CertificateBuilder(name, name, key.public_key(), 1, now - year, now + year)
    own = draft.add_extension(x509.SubjectAlternativeName([x509.DNSName("localhost")]), False).sign(
        key, hashes.SHA256()
    )
    (net.folder / "pebble.pem").write_bytes(own.public_bytes(pem.Encoding.PEM))
    (net.folder / "pebble.key").write_bytes(
        key.private_bytes(pem.Encoding.PEM, pem.PrivateFormat.PKCS8, pem.NoEncryption())
    )
    settings = {
        "listenAddress": authority,
        "managementListenAddress": management,
        "certificate": "pebble.pem",
        "privateKey": "pebble.key",
        "httpPort": node.port,
        "tlsPort": node.port,
        "certificateValidityPeriod": 90 * 86_400,
    }
    (net.folder / "pebble.json").write_text(json.dumps({"pebble": settings}))
    for command in (
        f"pebble-challtestsrv -dns01={dns} -management={dns_management} -defaultIPv4={HOST} -defaultIPv6= -http01= -https01= -tlsalpn01=",
        f"pebble -config=pebble.json -dnsserver={dns}",
    ):
        env = {**os.environ, "PEBBLE_VA_NOSLEEP": "1", "PEBBLE_WFE_NONCEREJECT": "0"}
        child = subprocess.Popen(command.split(), cwd=net.folder, env=env, stdout=subprocess.DEVNULL)
        running.callback(running.enter_context(child).kill)
    directory = f"https://localhost:{authority.split(':')[1]}/dir"
    node.edit("\n[api]\n", f'\n[api]\nacme = {{ domains = ["chat.test"], directory = "{directory}" }}\n')
    clock = net.folder / "clock"
    clock.write_text("+0")
    node.start(
        {
            "SSL_CERT_FILE": str(net.folder / "pebble.pem"),
            "LD_PRELOAD": FAKETIME[0],
            "FAKETIME_TIMESTAMP_FILE": str(clock),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
    )

    def issued() -> int:
        return node.log().count("DeployedNewCert")

    assume(within(60, issued), f"no first certificate: {node.log()[-400:]}")
    time.sleep(8)
    before = issued()
    clock.write_text("+10d" if CONTROL else "+70d")
    time.sleep(40)
    finish(
        issued() <= 2 * before,
        f"after {before} at its start, the node had {issued() - before} more certificates issued in 40 s",
    )
