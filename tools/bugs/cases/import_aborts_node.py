"""Any user can make their node abort, and abort again at each start, by importing an account with a huge time of joining.

An export has a checksum and no signature, and `import` does not look at its times. The user exports an account that is in a
public room, changes its key and sets its time of joining to 2^63, imports that, and sends two messages. All positions in the room
must lie above that time, and SQLite has only one such, so the search for a free one ends in a division by zero.
The second message is stored, so the node meets it again whenever it starts.

With --control only the key is changed.
"""

import base64
import os
import struct
import sys
import time

from chat_rooms import CONTROL, Person, restart
from harness import cluster, need, within

IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
MIXES = [
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
]


def checksum(data):
    """The first four bytes of BLAKE3, for up to 1,024 bytes."""
    chain, starts = IV, range(0, len(data), 64)
    for start in starts:
        block = data[start : start + 64]
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        v = chain + IV[:4] + [0, 0, len(block), (start == 0) + 10 * (start == starts[-1])]
        for _ in range(7):
            for n, (a, b, c, d) in enumerate(MIXES):
                for word, first, second in ((words[2 * n], 16, 12), (words[2 * n + 1], 8, 7)):
                    for x, y, z, extra, turn in ((a, b, d, word, first), (c, d, b, 0, second)):
                        v[x] = (v[x] + v[y] + extra) & 0xFFFFFFFF
                        v[z] ^= v[x]
                        v[z] = (v[z] >> turn | v[z] << 32 - turn) & 0xFFFFFFFF
            words = [words[n] for n in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        chain = [v[n] ^ v[n + 8] for n in range(8)]
    return struct.pack("<I", chain[0])


def varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


with cluster("--nodes 4 --stores 3") as net:
    [node] = net.relays
    restart(node)
    eve, spare = Person(node, "eve"), Person(node, "spare")
    room = eve.do("create", name="Garden", kind="public")["room"]
    joined = varint(eve.do("me")["rooms"][0]["read"])
    prefix, text = eve.do("export")["account"].split(".")
    raw = base64.urlsafe_b64decode(text + "==")
    body, key = raw[:-4], raw.index(b"\x03eve") - 32
    need(checksum(body) == raw[-4:] and joined in body, "set-up: the export has another form")
    body = body[:key] + os.urandom(32) + body[key + 32 :].replace(joined, joined if CONTROL else varint(2**63), 1)
    status, _ = spare.ask(
        "import", account=f"{prefix}." + base64.urlsafe_b64encode(body + checksum(body)).decode().rstrip("=")
    )
    time.sleep(2)
    print(f"the import gets {status}, and three sends {[eve.ask('send', room=room, text=str(n))[0] for n in range(3)]}")

    is_dead = lambda: within(8, lambda: node.child.poll() is not None)
    deaths = int(is_dead())
    if deaths:
        print(f"the node ended with status {node.child.returncode}")
        node.start()
        deaths += is_dead()
        print(f"after a restart its status is {node.child.poll()}")
print(f"aborts={deaths}")
sys.exit(deaths > 0)
