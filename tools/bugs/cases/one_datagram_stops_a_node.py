"""No datagram may stop a node.

Three stores are set up as an operator would. Each is sent one datagram from a plain socket on loopback: the first
packet of a handshake, whose ephemeral key is 32 zero bytes. The sender needs no key, token or invitation, and no answer:
only the first 8 bytes of the network's id, which every call carries in the clear.
With --control the key is an ordinary one, and each store answers the call.
"""

import socket
import sys
import time

from ..drivers.network import Network
from ..drivers.steps import CONTROL, need

KEY = bytes([9]) + bytes(31) if CONTROL else bytes(32)

with Network() as net:
    stores = net.grow(*["1GB"] * 3)
    need(stores[0].publish("general", "before")[0] == 201, "set-up: a publish was refused")
    network_id = bytes.fromhex((stores[0].data / "network").read_text().strip())
    # A long header with the version and a link's number; then the network, attempt 0, no cookie, and the key.
    call = b"\xc0LP\x00\x04" + b"\x04link\x00" + network_id[:8] + b"\x00\x00" + bytes([len(KEY)]) + KEY
    answered = 0
    for store in stores:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as line:
            line.settimeout(1)
            line.sendto(call.ljust(1232, b"\0"), ("127.0.0.1", store.port))
            try:
                answered += line.recv(2000)[5] == 3
            except OSError:
                pass
    time.sleep(3)
    ends = [store.child.poll() for store in stores]
    stopped, status = sum(end is not None for end in ends), stores[0].publish("general", "after")[0]
    need(answered == len(stores) or not CONTROL, "set-up: a well-formed call was not answered")
    print(
        f"after one datagram each, {stopped} of {len(stores)} stores have stopped (exit {ends}), and a publish gets {status or 'no answer'}"
    )
    sys.exit(stopped > 0 or status != 201)
