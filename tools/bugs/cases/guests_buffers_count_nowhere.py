"""Connections without a token hold memory that no setting limits. Only their number is limited, to 2,048.

A node's `max_buffers` is 4 MiB. 2,000 sockets send 30 kB of a request's head, and wait. --control: they send nothing.
"""

import resource
import time

from ..drivers.api import dial
from ..drivers.cluster import cluster
from ..drivers.steps import CONTROL, finish

resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
with cluster("--nodes 3 --stores 3 --set api.max_buffers=4MiB") as net:
    node = net.nodes[0]
    before = node.resident_mib()
    links = [dial(node.api.removeprefix("http://")) for _ in range(2000)]
    for link in [] if CONTROL else links:
        link.sendall(b"GET /v1/status HTTP/1.1\r\nPadding: " + b"x" * 30_000)
    time.sleep(2)
    grown = node.resident_mib() - before
    finish(grown < 32, f"with 4 MiB for buffers, the node grew by {grown} MiB")
